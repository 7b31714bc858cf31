# Building the handover

## The problem

Closed firms counted toward the quorum for ever, so two of five leaving stopped the rest, and no bond was ever returned. The rules were [model-checked](committee-handover.md) first.
This entry records where the code differs from those models, and why.

## Who chooses the epoch of a share

| Option | Result |
|---|---|
| The aggregator names it in the bundle | Changes every encoding of a bundle, and an endorser that is one block behind must wait. Not built. |
| Each endorser signs its latest epoch | Shares split between two epochs whenever a block reaches members at different times. If the ledger fails then, no bundle gets a quorum. Not built. |
| Each endorser signs both epochs while its view is the block that starts the later one | Chosen. Any two consecutive views share an epoch. It costs one more BLS signature per bundle, for one block. |

The aggregator keeps one set of shares per epoch and checks the earlier first, so a member rarely gets a certificate of an epoch that it has not seen. Such a certificate bans nobody.

## Following the committee

A leader's roles cache the committee: the aggregators' order, relay groups, clock votes, and the reports of a recovery. Updating each in place would put a rule into every role, and a missed one would count a former member's vote.
So a leader takes new epochs in place, for verifying and signing, and the node builds all roles again once a new committee is committed. That is the tested path of a change of leader, without its new links. It costs each payer one skip.
That [proved too slow](membership-under-load.md#the-spike), and the roles now stay.
Messages that count toward a quorum are dropped in one place, unless their sender is in the committee.

We had assumed that only the quorum depended on the committee's size. The first simulated departure panicked, because the aggregators' tables had the committee's length and were indexed by account.

## Ballots do not name a committee

The [witnesses' model](witness-handover.md) orders terms by committee first. A ballot's 64 bits hold a time, which orders a trio's histories after a restore, so there is no room for that.
Instead, reports carry the witnesses' promises as well as their records, and the ledger keeps each pair's highest. Every quorum of a later committee includes that promise and that record.

A record reaches a witness only after a complete quorum has promised its ballot, or after the ledger has swapped it. The first intersects the reporters, and the ledger refuses the second once the committee has changed.
So every record of the old committee is below every claim in the new one. This variant is argued and simulated, not model-checked.

## What is not built

- **A takeover does not need a fresh view.** A pair that restarts during a ledger outage has none, and would stop. It only needs one that is [younger than a closing window](membership-under-load.md#the-designs-counterexamples).
- **Closed and slashed members do not leave by themselves.** A departure from four members leaves a committee that tolerates no absence, and `kupari close` was documented to change no quorum. Any one owner removes them instead.
- A receipt's [ancestor path](ancestor-paths.md) came later.
- A member cannot request a handover that keeps the committee. One follows each departure by itself.

## Rules that the models did not have

- **Dissolution** counts from the last block in which a quorum of the present committee was ready. The design counted from the handover's start, but without a ready quorum no handover starts.
- **A restore** of the ledger discards the reports of a running handover, and must find every accepted head once an epoch has retired, because nobody could submit such a head again.
- **A member whose view may be a closing window old applies no certificate**, even for a header without payments. Otherwise unbonded keys could move a head that the ledger would never accept.
- **A committee whose quorum is all its members ended every abstention at once**, because founders with that quorum tolerate no Byzantine member. Three members that remain of four tolerate one, so the rule now needs f = 0.
