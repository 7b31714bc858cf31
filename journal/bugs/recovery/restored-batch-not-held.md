# A restore paid a cancelled payment from its pending batch

Two models that tested restores found it. A trio's leader was cut off, and logged a batch that it could not commit. Its siblings cancelled the
payment. A restore from the former leader's disk reported the rollback, and then paid the payment without a confirmation.

A rollback held only the queue, and signed the pending batch again as after a failover. But the tail of a deposed leader's log is no prefix
of the member's history, so that batch had never been signed.

The recovery now requeues a pending batch with an unconfirmed payment, unless the member or a reporting peer has a lock on it. If it was signed
all the same, it is a forgotten header, which the recovery's skip voids or reveals. Cutting a backup at its commit index would lose writes,
because the stored index lags.

Cost: a signed batch that no reporting peer has locked needs a confirmation after a rollback.

Tests: `pending_batch_is_requeued_after_a_rollback_unless_it_is_locked`, and the scenarios `restored_pending_batch_is_not_held` and
`restored_pending_batch_pays_cancelled`.
