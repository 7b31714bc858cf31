# Tests that were loosened or deleted

A model that wrote none of these changes checked them against today's code. They date from between 70bcbd7 and 86be269b, and from the [work on speed](changed-tests-of-the-speed-work.md).

## Strict again

| Test | What had changed | Now |
|---|---|---|
| `seals/paused_payee_loses_sealed_ids` | It was deleted, because it could still lose ids. | Restored with the same checks. |
| Restores of the ledger | 37 scenarios were deleted with the merging of forks, most of them judged by their names. | Six that need no merging are restored: the three `known/reseal_*`, `known/second_restore_drops_backup_heads`, `known/restore_with_abstainer_blocks_seal` and `restore/spent_deposit_discarded`. They now empty the mirror too. Two cases show their bugs, and are known issues. |
| `late_payers_converge_on_the_aggregator_that_serves_the_others` | It skipped 2 s. | It measures at once. It still accepts any one aggregator, because payers follow a substitute. |
| `check_recovery` | Its client repeated failed submissions. | A failed submission fails the check. |
| The simulator's check of progress | It excused every atomic group while a dishonest payee withheld ids. | It excuses only a group whose failure is decided, or that pays that payee. |
| `spam_from_99_members_delays_a_checkpoint_13_blocks_and_a_proof_none` | The delay rose from 10 blocks, and was compared only with the product's own bound. | It asserts 13. The largest checkpoint has grown by the ancestors' peaks, so 10 is out of reach. |
| Six scenarios that need a forgotten id | They set `receipt_backup_count = 0`. | Each has a second case, `--receipt-backup`, with the defaults. |
| `consumer_books_each_amount_once_across_a_restart_and_a_loss_of_all_disks` | The same. | It has the defaults, and a second test covers the range. |
| Simulator seeds with known failures | CI ran none of them, and two that it ran were excused in advance. | 760228 runs, and 503 and 713 have no excuse. 655 was a [permanent stop](../bugs/membership/admission-stops-new-leader.md) that had only stopped showing, and has its own test. 5081 needed light nodes. |

## Strict already, or the mechanism is gone

| Test | Verdict |
|---|---|
| `kupari fault-test` waited for complete feeds before it wiped a member | That wait is gone. CI runs its membership faults, and `history/record_under_overlapping_faults` overlaps faults. |
| Its exceptions for light accounts, and the timeout of a light node's catch-up | Light nodes are gone. |
| The simulator accepted retired witnesses, skipped payments, refusals without their causes, and blocked light accounts | All were narrowed before. |
| `releases_debited_twice --lost-settlements` | Clients book by `total_minor`, and the test requires the exact sum under that rule. Event ids no longer promise it. |
| `restore_outvoted_by_stale_followers --stale-disks` | The earlier behavior is its case `--without-operator`, which must now show the bug. |
| The simulator accepts `possible_duplicate` and later `saved`, too little booked for a dishonest payee, and unfinished payments to scripted light accounts | Each needs a rollback of that member, and is what the manual says. |
| The other deleted scenarios of the ledger's restore | By their descriptions, most need a fork's deposits to be executed again, or stable event ids. They were not run. `deposit_id_reuse_voids_saved_payment` has the effect of `spent_deposit_discarded --stale-disks`. |
| `known/certified_round_prevents_isolation` and two guards | The count of failed rounds that it reset is gone, and so is the guarded code. Reductions have their own guards. |
| `check_recovery` samples the send queues ten times | Gossip never stops, so one sample failed without a backlog. The deadline is the same. |
| `late_retry_of_an_unrecovered_payment_is_refused_until_it_is_reconciled`, and the runbook's test | They test the reconciliation, which needs a forgotten id. `id_of_a_withdrawal_survives_a_disk_loss` covers the defaults. |
| The checker takes an admitted member's bond from the ledger | The contract's tests compare it with the application's after every block. |
| The margin's limit of 10 ms | It equals `MIN_MARGIN_MS`. |
| `version_1_sequence_endorsed_twice` waits for 30 s | That is the wait for an endorsement that must not come, so a longer one is stricter. |
| The console's tests have no hourly settlement | A settlement on the hour would change their expected balances. |

## Still weaker

| Test | Why it stays |
|---|---|
| The survivor of 300 members, the soak test, the deep models and the removal of each guard | They take from minutes on all cores to over an hour, and CI has 25 minutes. They were not run for this review. |
| `fuzz_ledger_restore` | It takes up to 150 s, so it was not restored, and no test restores the ledger repeatedly under load. Of two seeds, one held, and one found [a bug](../bugs/events-and-statements/late-member-keeps-discarded-statement.md) that now has its own scenario. |
| `restore/seal_window_runs_during_lost_cut`, and five further cases of the restored scenarios | Each held once. They were left out for CI's time. |
| The scenarios' client repeats any payment that gets `payee_closed` | A fix changes the client of every scenario. The simulator requires a closed payee for that answer. |
| A lookup beside a damaged block needs one of eight ids | Fingerprints of 6 bits collide. A read of the whole entry would still fail it. |
