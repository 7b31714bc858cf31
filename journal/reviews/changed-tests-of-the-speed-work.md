# Review of the changed tests

A model that wrote none of these changes read every existing test that changed after 2a2bb499, up to "Drop the congestion signals that returning members cause".

## Less strict

| Test | Change |
|---|---|
| The record checker (`support/record_checker/payments.py`) | It no longer reports a changed `accepted_at` of a retry that waited on `recovery` and was replaced by its payee's receipt. The product still does that. An expected failure and a known issue now record it. The checks of status, sequence and statement come first, and still apply. |
| `totals/lazy.rs` | The expected totals now come from `add_amounts`, which the tested code calls too. The test still covers deferring and merging, but no longer the addition itself. It has since got an independent reference again. |

## The same assertions, but without copies of receipts

These need a forgotten withdrawal id, which the default settings no longer produce. They now set `receipt_backup_count = 0`, so they no longer cover the defaults.

- Scenarios: `cancellation_calls_paid_payment_refused`, `discarded_log_revives_finished_payment`, `failed_id_becomes_possible_duplicate`, `uncommitted_failure_denies_paid_id`, `outranked_queue_is_dropped --reconciled`, `saved_payment_gets_check_outdated --rollback`.
- Cluster tests: `consumer_books_each_amount_once_across_a_restart_and_a_loss_of_all_disks`, `late_retry_of_an_unrecovered_payment_is_refused_until_it_is_reconciled`, and the runbook's.

The reviewer ran the first four with the defaults, once each. Three pass. `discarded_log_revives_finished_payment` stops at its list of expected statuses, because the withdrawal is now correctly `saved`.

## Stricter

| Test | Change |
|---|---|
| `settled_payment_stays_pending`, `departure_invalidates_receipts`, `commands_wait_on_silent_node` | Expected failures that must now pass, with the same conditions. The new case `--alone` accepts `pending`. |
| `new_key_stops_trio_with_one_node_down` | It must pass, needs a payment after a refusal, and no longer accepts a warning. Its two new `--frozen` cases are expected failures. |
| `payer_on_thin_links_makes_progress_beside_three_dishonest_members` | It must pass. As its deleted comment said, a change of timing alone can make one seed pass. |
| `new_leaders_of_the_busiest_payer_and_payee_catch_up_mostly_by_one_urgent_update` | Four seeds instead of one, with the same limits. The payee is never the payer. |
| `own_receipt_too_large_to_import` | Funds release the run instead of a time. It also imports 8.6 MB. |
| `expiring_token_cannot_cancel_without_quorum` | It waits until the old copy of the tokens cannot hide the bug. |
| `thief_copy_gets_honest_members_banned` | One deadline of 40 s instead of 30, 20 and 40 s in a row. The first wait may use all of it. |
| The simulator's check of rollbacks | It also covers withdrawals. |

## As strict

| Test | Change |
|---|---|
| `delayed_request_reverts_alert` | Its calls are repeated after retryable errors. The abandoned call and the final condition are the same. |
| `receipt_with_an_unbonded_signer_needs_an_ancestor_path`, `receipt_from_before_activation_never_verifies` | They remove the new timestamp, and so still test the path alone. |
| `only_the_other_nodes_of_a_member_with_a_known_leader_are_dialed_late` | Deleted with the rule that it tested. The new rule has a unit test and `transport/tests/dials.rs`. |
| The two tests of `MemberClient`, `several_batches_of_each_payer_do_not_make_bundles_large` | Moved. The last calls the estimate directly. |
| `counterexamples.rs` | The captured amount is above every row of the load. |
| `uneven_networks_recover_from_overload_and_outage` | The same seeds, in threads. |
| `totals/encoded.rs`, the pacemaker's interval test, the fixtures for replication, transport, load and ports | They follow changed interfaces. No assertion changed, and no golden file. |
| `.ci/run`, `run_scenarios.py`, `check-scenarios.sh` | The same checks, and the same rule for a second attempt. Only their order and output changed. |
