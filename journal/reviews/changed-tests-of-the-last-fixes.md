# Changed tests of the last fixes

A model that wrote none of these fixes read every change to an existing test or check after c11329b1. Its verdicts are from reading, unless a row says otherwise.
Its [own changes](../bugs/tests/tests-race-with-signals-and-windows.md) to three fault tests are not reviewed here.

## Weaker at first, and repaired

| Test | What had changed | Now |
|---|---|---|
| `peers/replaced_key_fakes_rollback_and_revokes_tokens` | It held even if the firm's new payment got 409 or 422, or was refused. | That payment must be accepted. Both cases were run, and hold. |

## Narrower, because the behavior changed

| Test | Verdict |
|---|---|
| `membership/evicted_firm_reads_every_account --running` | A former member keeps links for its own receipts, so its count of connected members shows nothing. The test also requires that no other message arrives. It does not read the pages of receipts. |
| `record/accepted_id_is_unknown_while_holders_are_down --other-fields` | Its text is unchanged, but its three stopped members are now three of five holders. Only the simulator's `new_id_waits_exactly_while_all_holders_may_be_silent` stops all of them. |
| `known/relayed_lost_block_splits_restore`, `member_with_a_discarded_block_*` | The deposit's credit is lost too, or the node would repeat the deposit. The assertions are the same, and `restore/spent_deposit_discarded --stale-disks` covers the repeat. |
| The console's `confirmation.test.js` | It finds its rows on the Payments page instead of the overview, with the same assertions and three more cases. |
| The record checker's `figures change` | It has a [new exception](../bugs/tests/checker-ignores-a-discarded-statement.md), for a statement that the feed has discarded after a rollback and a restore of the ledger. The manual allows that case, the closing figures must be equal, and a new corruption tests the check. |
| `create_token` of the scenarios in `controls/` | After an unknown outcome and a 409, it revokes the token and creates it again. That is only a set-up, and `controls/refused_creation_takes_the_token_name` tests the creation. |
| `flood_of_empty_segments_is_limited_in_rate_and_in_number` | It is new. It now advances its clock by 2 s, so its bound rose from 3,000 to 8,000 segments. |
| `late_copy_undoes_no_revocation_or_alert_from_after_the_rollback` | It is new. The revocation now gets an error during the fetch, and the token still must not return. |

## As strict, or stricter

| Test | Verdict |
|---|---|
| The simulator's checker limits a payer's details to their row's sum | As strict: it alters only details that exceed 2^64 - 1, which overflowed the checker. |
| `review/omitted_receipt_outside_range --sequences --legacy` | Stricter: it has its earlier check again. |
| The guard `receipt-gap` | As strict: the same mutation with a new pattern. It was not run. |
| `resumed_pair_that_lacks_only_one_block_is_noticed_after_a_restart` | It restarts with its disk. The earlier test is still an expected failure, as `*_after_a_disk_loss`. |
| The simulator's `queue_copies.rs` | As strict: four holders instead of three, and the wait for the requeue names the payment. |
| `copy_that_is_offered_in_a_handover_*`, `thief_cancels_no_id_at_the_first_start_*`, `copy_under_a_replaced_key_is_ignored_*` | Stricter: each keeps its earlier assertion, and has more cases. |
| The model of claims | It has the new rule that a denial is final, and the same invariants. |
| `clients/proxy_repeat_hides_first_attempt`, `files/atomic_run_pays_row_shown_as_cancelled`, the tables of payment files | Stricter, or the same with another element's name in an error. |
| Other open cases that are now fixed | Each has the same workload and checks. |

## Other checks

- No released fixture changed, and the fault model gained no row.
- Each removed known issue has a passing test. Where only a part was fixed, the rest has a new row and an expected failure.
- No command, option, route or field of the API was added. The ledger has the new header `kupari-strict-access` and the file `block-digests`, and answers 208 to a known redemption. A duplicate node exits with 78. Each belongs to a fix.
- Each fix has a file in `bugs/`, except "Keep a renewed copy of a revoked token from superseding its replacement", which corrected an unreleased change.
- One lead from reading has neither a test nor a known issue: the cache in `KeyHistory::verifiers` grows with each key change.
