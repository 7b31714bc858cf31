# A preview or a result file contradicted what was paid

**Found by** a model that tested payment files as a clerk and a treasurer.

**Symptom.** With `--confirm-rolled-back`, the preview said that nothing new would be paid, and the run paid 90,000.00. A new row to a closed account was called submitted before.
A paid atomic file in another order got a result file in which every row was rejected.

**Cause.** The preview knew only new rows and all others. The rejection of a whole atomic request became the result of each row.

**Fix.** The preview counts the rows that the run would pay, those that it would reject, and the rest. A row that was submitted before keeps its status.

**Tests.** The scenarios `files/preview_omits_rolled_back_rows`, `files/preview_calls_unpayable_row_submitted` and `files/sorted_atomic_run_is_reported_failed`.
