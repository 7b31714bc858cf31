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

The target is a worst window of 2 s at 300 members. These runs missed it. The last pair shows the cost of a change: the p99 rose for a few seconds, to about three times the control's.
The cause is [below](#the-spike).

The samples of admissions include five with 25 members. Each height was read by polling the ledger.

| From | To | Blocks | Samples |
|---|---|---|---|
| The last vote | The new member's nodes are ready to pay | 0 to 5, with a median of 2 | 15 |
| The last vote | It is in the committee | 6 to 10 | 15 |
| The block that freezes and replaces a key | The restarted nodes are ready to pay | 3 | 2, with 25 members at 1,000 payments per second |

A fault test with 36 faults of 12 kinds, among them nine changes of the membership and lost disks, had no violation in 12,045 payments. In three of those changes a member was down from before a firm joined until after it had left.

## The spike

`kupari-sim load --membership-changes 1` reproduced it, with blocks of 5 s that reach the members within 150 ms of each other. Every spike was in the second of an admission or of a handover's end,
when each member built all its roles again. The joint epoch, its second signature and the checkpoint cost nothing visible. At a rebuild, every member at once:

- failed its clients' open calls, and dropped the bundles, shares and remittances in flight;
- opened a new session, and so paid nothing until its skip was certified;
- forgot its pace, its round trips and the link reports, and so chose no collectors for two seconds;
- sent every peer a link report, a clock query and an audit, as after a reconnection.

Now the roles stay, and `leader/membership.rs` gives them the new membership. One run each, with the same seed and 2,000 payments per second:

| Network | Change | Worst second before | After | Otherwise |
|---|---|---|---|---|
| 40 members on one core, which they saturate | Admission | 1,686 ms | below 850 ms | 710 ms |
| | Joining the committee | 2,248 ms | below 850 ms | |
| | Departure | 2,805 ms | 874 ms | |
| 100 members on three sites | Admission | 559 ms | 363 ms | 285 ms |
| | Joining the committee | 725 ms | 350 ms | |

The figures are p99s. The four causes were removed together, so we do not know the share of each.

| Option | Result |
|---|---|
| Build the roles again, but keep the pacemaker and the topology | Not built. It still fails calls and loses a round. |
| Also keep the aggregator's rounds and the endorser's bundles | Not built. They refer to records at the gate, so the gate and the working state must stay too, and then little is left to rebuild. |
| Keep every role | Chosen. The price is that a new table by account id must grow in `update_roles`. |

The order of the aggregators still changes with the committee, in the block in which each member sees it. That is what remains of the spike in the simulator.
While writing this we found that the interval clock never polled a member that had joined later, and that a relay ranking survived a change that kept the committee's size.

## With 300 members

Two runs on the Uniform cluster had 300 members on 750 nodes, at 6,000 payments per second. Every payment was saved, and the checker found no violation. Some hosts had steal time.

- Run A had blocks of 30 s, and took 315 s. An upgrade of every node at 3.3 firms per second overlapped a key replacement, five admissions and three departures.
- Run B had blocks of 2 s, and took 125 s. Two firms joined, one left and one was evicted, one after another. Then the upgrade ran for 40 s, at one firm per second.

| Measure | Must | Run A | Run B |
|---|---|---|---|
| Worst p99 of a 10 s window, as firms join | 2 s | 2.2 s, as five entered the committee at once | 1.1 s, without the windows that also had a departure |
| The same, as a member leaves | 2 s | 4.0 s | 6.2 s and 5.3 s |
| The same, during the upgrade | 2 s | 3.9 to 4.8 s, and 15 s at the seal of the replaced key | 1.5 to 2.6 s |
| From the last vote until the new member pays | 10 blocks | Within the same block | 2 to 3 blocks |
| From freezing a key until the member pays again | 5 blocks | 2 blocks and 8 s | Not run |

**The windows miss the target.** The upgrade restarted each node with the same binary, so no new format was activated.

A departure is slow because of its seal. Before a node observes a block that ends a seal, it [stores the whole accepted cut](../bugs/ledger/restore-lacks-settled-head.md), so 750 nodes download 300 heads with their totals at once.
In run B, the two blocks that ended a seal took 5.9 s and 6.5 s to reach 740 nodes, and the ten other blocks that started an epoch took about 1 s. Meanwhile the members were in different epochs, and after the first of these blocks
76 leaders handed over to a sibling that had the block. We found this in the logs and the code, and have not profiled the ledger. The simulator has no stored cut, so it did not show the spike.

The [next decision](heads-after-a-seal.md) removed that download. These were the options at the time:

| Option | Expected effect |
|---|---|
| The ledger signs and encodes the cut once per block | Saves its CPU, but not its bandwidth |
| Leaders download before followers | The leaders' delay falls by up to 60% |
| The ledger signs a digest per head, and a node fetches only the heads that it lacks | Removes most of the transfer, but changes the stored cut's format |

We have not traced the upgrade's delay.

## What the checker reported

A first run, with a member down through all twelve changes, had 29 violations. All were the checker's, which had never seen a seal or a closing.

- A payment that was `pending` when its key was frozen got a higher sequence number after the seal. The manual says so, and the payment arrived once. The checker now allows that for a pending payment only, and only if the ledger shows a seal of that payer.
- The balance of a closed account lacked what the ledger had released. It may now be lower by at most that amount. The check of the settled funds is still exact.

## The design's counterexamples

| Counterexample | Test |
|---|---|
| Two payers fund each other across a checkpoint's blocks | `payers_that_fund_each_other_settle_although_a_seal_times_out_and_the_ledger_restarts_between_parts`. The seal is a third payer's: [no upload postpones a deadline](light-accounts-in-members.md#decisions) |
| Spam uploads while every light account closes | `lone_member_settles_every_lock_while_99_members_upload_spam_and_all_firms_close`, with 320 accounts by default. One run with 50,000 passed in 252 s |
| A seal omits an applied payment | `members_follow_the_ledger_after_a_seal_has_omitted_a_payment_that_they_applied` |
| A hidden certificate, whose payer is slashed or evicted | `hidden_certificate_of_a_full_window_is_paid_when_its_payer_is_evicted_or_slashed`, and for a light account `seal_executes_a_hidden_batch_at_the_limits_even_after_slashing_but_none_beyond_them` |
| Locks in the old format meet a handover | `locked_batches_of_format_2_need_no_seal_in_a_handover` on the data of version 7, and `locks_in_the_old_format_that_outlast_their_epoch_need_no_seal` |
| The ledger shows a handover to half the members | `payments_continue_if_the_ledger_fails_after_showing_an_epoch_to_half_the_members` |
| One of four leaves, and a cheater remains | `cheater_that_remains_among_three_cannot_double_spend` |
| A member reports and loses its disks | `member_that_reports_and_loses_its_disks_signs_no_stopped_epoch` |
| A hidden certificate, while a signer's abstention ends | `hidden_certificate_outlasts_a_handover_that_ends_the_abstention_of_its_signer` |
| Demands with future or newest headers | `demands_with_newest_or_abandoned_headers_seal_no_honest_payer`, `demand_needs_a_handover_and_the_payers_header_of_the_present_generation` |
| All honest members miss a closing window in a demanded seal | `demanded_seal_waits_for_honest_members_that_all_miss_a_closing_window` |
| An unbonded key completes a rival certificate | `unbonded_keys_do_not_deceive_a_member_that_returns_several_handovers_late`, `retired_certificate_advances_no_cut_and_an_expired_one_halts_nothing` |
| A pair claims across a change of its witnesses, a closing, or through unbonded keys | `only_one_node_writes_if_both_claim_in_any_block_of_a_departure_or_of_their_closing`, `stale_node_does_not_take_over_through_a_quorum_of_unbonded_keys` |
| An admitted member never starts | `admitted_member_that_never_starts_does_not_raise_the_quorum` |
| A fork by a key that was replaced long ago | `fork_by_a_key_that_was_replaced_long_ago_slashes_nobody`, `frozen_key_is_evidence_for_one_closing_window_after_its_seal` |
| Exactly a quorum remains, or one fewer | `exactly_a_quorum_evicts_all_others_and_returns_their_bonds`, `network_without_a_quorum_is_dissolved_and_returns_every_deposit_and_bond` |

The test with unbonded keys failed at first: the stale node took over, and answered clients from its old log. We had [left out](building-the-handover.md#what-is-not-built) the model's fresh view,
because a pair that restarts during a ledger outage has none. But no key is unbonded within one closing window of a view, so only an older view needs to stop a takeover, and such a node applies no certificate anyway.
