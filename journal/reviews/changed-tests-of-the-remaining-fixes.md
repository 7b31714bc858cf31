# Changed tests of the remaining fixes

A model that wrote none of these changes read the changes to existing tests from 002b69ee up to "Name the losses of a sole writer in the README".
It built nothing, so its verdicts on Rust tests are from reading, and it did not read the fuzzer's changes. It ran the earlier text of 15 changed scenarios against debug builds with the fixes.

## Weaker at first, and repaired

| Test | What had changed | Now |
|---|---|---|
| `limits/restart_with_full_queue_needs_2_gb` | It made 70 bulk calls instead of 143. | It has 143 again, and held in 105 s. |
| `outside/cancellation_hits_slash_id --decoding-proxy` | It was marked as fixed with another workload. The earlier one still showed its bug. | That one is the open case `--unused-id`, with a known issue. |
| `consecutive_disk_losses_give_a_double_spender_one_certificate` | It no longer waited until the cheater was overdue. | It does, since "Let the double spender become overdue before its second payment". A proxy now [prevents the handover](../bugs/tests/tests-race-with-signals-and-windows.md) that it raced with. |
| Schemathesis | It accepted 400 for any cancellation. | The exception is gone, since "Answer a conflicting exact_id with 409". |
| The new `files/preview_omits_rolled_back_rows` | A slow set-up was an error. | It is a missed precondition. |
| `review/omitted_receipt_outside_range --sequences --legacy` | Its expected sum excluded payments with their own events. | It has the earlier check, since "Deliver old-format receipts only once their sum is proven". |
| `known/relayed_lost_block_splits_restore` | Its 8 s without a relay began whether or not the late member had started. | They begin once that member has its links and the payment. |
| `operator/ledger_reports_repaired_file_as_lost` | It loses `transfers/0` instead of `history/0`, and nobody had seen that form fail. | It fails with release 0.8.0, for the stated reason. |
| `known/interrupted_refill_counts_as_intact` | It had no case with the default settings. | `--receipt-backup` interrupts the refill by a snapshot. |

## Still weaker

| Test | Why |
|---|---|
| `pair_that_loses_a_disk_and_replaces_its_key_*`, `copy_under_a_replaced_key_counts_only_*` | Both are new, and each gave up one expectation for a later fix. Each such expectation is an expected failure with a known issue. |

## As strict, or stricter

| Test | Verdict |
|---|---|
| Nine more scenarios and the console's rollback test set `receipt_backup_count = 0` | As strict: they need a forgotten id. The earlier text of all nine held, one of them at its second attempt. |
| `membership/evicted_firm_reads_every_account`, `known/unnoticed_rollback_loses_queue`, `user/moves_in_a_private_network_break_the_quorum` | Stricter, and the earlier text holds too. |
| `record/ready_node_exports_invalid_receipt` | Stricter: the earlier script could not show its bug. |
| `seals/older_seals_delay_closing` | As strict: the partition ends before the measured part. |
| Other scenarios, and the record checker | Stricter: open cases are fixed with the same workload, checks were added, and the checker lost an exception. An open case must now show its bug. |
| Backups of a stopped node pass `--allow-incomplete` | As strict: `operator/backup_of_stale_node_succeeds` tests the refusal. |
| The simulator opens no link to an unknown account | As strict: it follows the transport. |
| `check_recovery`, the check of progress, `run_rotations`, `late_payers_converge_*`, `spam_from_99_members_*`, `base_supersedes_only_a_lower_copy` | Stricter. |
| Payment file tables, invoice fingerprints, `fuzz_spreadsheet_amount`, `atomic_run_pays_no_row_of_an_unfunded_file`, the roster's epochs, kept headers, `stolen_key.rs`, `ledger_access.rs`, `is_double_rollback_noticed` | As strict: each expects the fixed behavior exactly. |
| The guard `complete-report` | As strict: the same mutation with a new pattern. |

## Other checks

- No existing fixture changed, and the fault model gained no row. No new test asserts a wall-clock time for speed, or lacks a check.
- Two known issues of speed have only a benchmark, which CI does not run. Bursts and a false congested site moved to the limits without a fix, as both stay under 2 s.
- `kupari settle --config` still needs a current node key, and a flood of the ledger's link still delays fraud proofs. Neither is a known issue any more.
- The manual promises less in five places, without a fix: a repeat may change `allow_closed_payee`, a status can move back in three cases, a cancellation without a quorum gets 503, a member accepts a frozen key until it has that block, and the integration guide refers to the fault model.
- A later review found that none of those seven breaks a promise of 0.8.0. Its manual had the flood, the 503, the three status changes, and `allow_closed_payee` as a condition only for a new id. It promises that the ledger refuses a frozen key, which `settle` signs with. What a thief gains before a member has the freeze is a known issue.
- Fixes cost three more promises: a limited token's 404 covers only what it may cancel, an exported receipt can need a proof after a key replacement, and a stopped node with siblings has no complete backup.
- Each new parameter, field and route belongs to a fix: `exact_id`, `follows_gap`, `returned_bond_minor`, `/v1/view/unsigned`, and the request file's `owner_key` and `applications`.
