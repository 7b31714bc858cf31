# The record check failed now and then on a documented change of `accepted_at`

**Found by** CI, in `history/record_under_overlapping_faults --both-copies`.

**Cause.** After a rollback, a retry of a forgotten payment waits on `recovery`, until its payee's receipt replaces it. The receipt has no time of acceptance, so the payment
then has the [time of the recovery](../../../internals/recovery.md). The check forbade every change, and a run failed whenever a retry met a payee that was down.

**Change.** The check allows that one transition: from `waiting_on: recovery` to a paid payment that comes from a receipt. The product is not fixed, because
keeping the retry's time needs a new history entry, and the original time would still be lost.

**Tests.** `record/recovered_retry_changes_accepted_at` shows the change in every run, as an expected failure.
