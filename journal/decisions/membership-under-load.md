# Membership changes under load

## The problem

Joining, leaving and replacing a key were each tested with a few paying clients. We had no figures, and the checker of the clients' record had never seen such a change.

## Method

`kupari bench --faults` now has the steps `add_member`, `remove_member` and `rotate_keys`, and `kupari fault-test` has three such kinds of fault.
The runs used release builds and blocks of 1 s, on one machine with 32 cores. **Other work kept its load average between 90 and 340**, so every time below is mostly waiting for a core.

In the runs with 40 members on 100 nodes, 35 members paid all 40 at 2,000 payments per second, for 85 s. Five firms joined and five members left, one after another, two of them by a vote. That is ten changes of the committee.

| Run | Median | Worst p99 in a 10 s window | Violations |
|---|---|---|---|
| Ten changes | 461 ms | 3,271 ms | 0 |
| The same network 20 s earlier, without changes | 61 ms | 146 ms | Not checked |
| Ten changes again | 737 ms | 3,007 ms | 0 |
| A second network at the same time, without changes | 540 ms | 1,321 ms | 0 |

The target is a worst window of 2 s at 300 members. **These runs miss it**, and say little about a machine that is not overloaded. The last pair shows the cost of a change: the p99 rises for a few seconds, to about three times the control's.
We suspect that each member [builds its roles again](building-the-handover.md#following-the-committee) for a new account and for a new committee, which drops the submissions in flight and costs every payer a skip. We did not trace that.

The samples of admissions include five with 25 members. Each height was read by polling the ledger.

| From | To | Blocks | Samples |
|---|---|---|---|
| The last vote | The new member's nodes are ready to pay | 0 to 5, with a median of 2 | 15 |
| The last vote | It is in the committee | 6 to 10 | 15 |
| The block that freezes and replaces a key | The restarted nodes are ready to pay | 3 | 2, with 25 members at 1,000 payments per second |

A fault test with 36 faults of 12 kinds, among them nine changes of the membership and lost disks, had no violation in 12,045 payments. In three of those changes a member was down from before a firm joined until after it had left.

## What the checker reported

A first run, with a member down through all twelve changes, had 29 violations. All were the checker's, which had never seen a seal or a closing.

- A payment that was `pending` when its key was frozen got a higher sequence number after the seal. The manual says so, and the payment arrived once. The checker now allows that for a pending payment only, and only if the ledger shows a seal of that payer.
- The balance of a closed account lacked what the ledger had released. It may now be lower by at most that amount. The check of the settled funds is still exact.

## The design's counterexamples

| Counterexample | Test |
|---|---|
| Two payers fund each other across a checkpoint's blocks; spam uploads; a seal omits an applied payment | The model in `kupari-models/src/uploads/` |
| A hidden certificate, whose payer is slashed or evicted | `hidden_certificate_is_paid_when_its_payer_is_evicted_or_slashed`, for a member that spends its whole deposit |
| A lock in the old format meets a handover | `lock_in_the_old_format_needs_no_seal_in_a_handover`, for one payer |
| The ledger shows a handover to half the members | `payments_continue_if_the_ledger_fails_after_showing_an_epoch_to_half_the_members` |
| One of four leaves, and a cheater remains | `cheater_that_remains_among_three_cannot_double_spend` |
| A member reports and loses its disks | `member_that_reports_and_loses_its_disks_signs_no_stopped_epoch` |
| A hidden certificate, while a signer's abstention ends | `hidden_certificate_outlasts_a_handover_that_ends_the_abstention_of_its_signer` |
| Demands with future or newest headers | `demands_with_newest_or_abandoned_headers_seal_no_honest_payer`, `demand_needs_a_handover_and_the_payers_header_of_the_present_generation` |
| All honest members miss a closing window in a demanded seal | `demanded_seal_waits_for_honest_members_that_all_miss_a_closing_window` |
| An unbonded key completes a rival certificate | `unbonded_keys_do_not_deceive_a_member_that_returns_several_handovers_late`, `retired_certificate_advances_no_cut_and_an_expired_one_halts_nothing` |
| A pair claims across a change of its witnesses | `pair_fails_over_before_during_and_after_a_change_of_its_witnesses`. A claim through unbonded keys is an assumption of the fault model |
| An admitted member never starts | `admitted_member_that_never_starts_does_not_raise_the_quorum` |
| A fork by a key that was replaced long ago | `fork_by_a_key_that_was_replaced_long_ago_slashes_nobody`, `frozen_key_is_evidence_for_one_closing_window_after_its_seal` |
| Exactly a quorum remains, or one fewer | `exactly_a_quorum_evicts_all_others_and_returns_their_bonds`, `network_without_a_quorum_is_dissolved_and_returns_every_deposit_and_bond` |

## Not built: an ancestor path in old receipts

A receipt whose signers have no bond any more should also prove that its header is an ancestor of one that the ledger has signed. The proof of settlement does not: it compares indexes, not digests.
Nobody can compute such a path today. The history keeps only the headers with payments, a payee has only those that pay it, and the ledger has only heads.
The payer must first store the digest of each of its headers, and serve paths to its payees. Until then the [fault model](../../docs/fault-model.md) counts former keys toward f for such a receipt.
