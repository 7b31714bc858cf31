# A repeated restore of the ledger stopped a payer while a member was offline

**Found by** a model that tested the operator's tools.

**How it showed.** A payer had been sealed once, and `kupari ledger restore` ran twice. With one member offline or abstaining, the payer waited for the closing window,
and its status said "3 members have reported, and 3 are needed".

**Cause.** The second restore finds the seals of the first under way, so they need every report. The status always printed the quorum size.

**Fix.** An [abstainer reports](../seals-and-fraud/abstainer-blocks-interrupted-seal.md), and the status names the missing members. The second restore keeps each seal's required number of
reports if no lost block can have ended it.

Exempting the first restore's seals always is unsafe. The directory may be a snapshot from just after that restore, and the ledger may have run on. It could then have ended a seal in two ways,
and the votes of a quorum exclude both:

| End of the seal | Excluded because that quorum |
|---|---|
| A quorum of reports | has seen no block since the restore |
| The closing window, with a lock that only the offline member holds | reports times at which less than half of that window can have passed |

A vote can come from a stale node. A member that has seen a lost block cannot report again before it has presented that block, which stops the ledger. That leaves a snapshot of exactly the
block that the reporters saw last, while f + 1 of them vote only through stale nodes, and a dishonest payer that withholds its lock.

**Cost.** This one decision depended on the wall clocks of f + 1 honest members, until a [monotonic clock](../clocks/restore-trusts-wall-clocks.md) replaced them. Once members have seen the seals, a restore interrupts them like any other.

**Tests.** `restore_is_unseen_only_if_a_quorum_names_earlier_blocks_within_half_the_closing_window`, and the scenario `repeated_restore_stops_payer`, with and without `--abstainer`.
