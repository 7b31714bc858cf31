# A restart after a rollback ended the wait for an offline payer

**Found by** a model that tested [the fix for repeated rollback events](../recovery/restart-repeats-rollback-event.md), which exposed it.

**How it showed.** A restored member restarted during its recovery while a payer was down. After 60 s, a payment that clients knew returned as a `payment.missing_range` with a new id.

**Cause.** The wait depended on a report of the rollback in the current recovery, and a restart begins another recovery.

**Fix.** The wait and its limit survive a restart. Only a new rollback resets the limit.

**Cost.** A restart no longer ends the wait for a payer that never returns. That amount stays in `unreported_minor`, as it does without a restart.

**Test.** `restart_changes_neither_the_wait_for_repeatable_events_nor_its_limit`.

**Expected failures.** `restored_payee_reports_a_payment_whose_payer_never_returns` shows the missing event.
