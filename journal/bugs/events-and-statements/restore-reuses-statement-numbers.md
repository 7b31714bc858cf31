# A restore from views of 0.1.0 reused statement numbers without an event

**Found by** a model that tested the operator's tools.

**How it showed.** The ledger's backup lacked settlements 2 and 3. After the restore those numbers had other figures, and the feed had no `statement.discarded`.

**Cause.** A view of 0.1.0 has no `settlement_count`, so the count is the backup's. Members of 0.1.0 stored no statements, so they had none to discard.

**Fix.** A member reports `statement.discarded` before the first statement after such a restore. That statement covers the lost periods.

Continuing from an upper bound, one number per block since the backup, was rejected by reading: the ledger probes each missing number for each page
that a member fetches, which is quadratic in the gap, and the count also feeds the settlement quota.

**Cost.** The numbers are still reused. The event also appears if the backup lacked nothing, and then names only numbers that no client has seen.

**Tests.** The scenario `restore_reuses_old_statement_numbers`.

**Expected failures.** That scenario shows the reuse with `--unique-numbers`.
