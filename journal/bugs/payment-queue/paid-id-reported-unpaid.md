# After a rollback, a paid id was `cancelled` or `expired`

Two models that tested restores found it, in two forms. Both statuses mean "never paid", so a client would pay the invoice again.

**An uncommitted cancellation.** A leader was cut off, and logged a cancellation that it could not commit. Its siblings paid the payment, and
lost their disks. The recovery committed the former leader's log, and with it the event `payment.cancelled`.

A failure now takes two commits. The first only keeps the payment out of every batch. The second writes the history, and follows only once the
first is committed and any recovery has ended. So a failure in any log is known to every later leader, and an unfinished one is judged with
what the recovery has found. Marking the log's tail as uncertain instead would also mark confirmed cancellations, because the stored commit
index lags, and every reader of the history would have to apply the mark.

Data versions 2 and 3 failed a payment in one commit. Their first successor, if it starts with a rollback, returns each failure after the last known
commit to the queue as a decided one. It then ends as `possible_duplicate` if the id may have been paid. The feed keeps the earlier version's event,
before `account.rolled_back`, and then has the corrected one. Removing that event would need the tail to be applied differently, and a
sibling may have applied it already.

**A second restore.** A payment reused a forgotten id after one restore, and was in the restored queue of the next. Restored payments failed
with their plain reason, as if they owned their ids. That exception is gone. It was also wrong for a payment whose acceptance was never committed.

Cost: one more commit for each failure, for which the calls about that payment wait. While ids are forgotten, an unconfirmed restored
payment that is cancelled or expires is refused as `possible_duplicate`.

Tests: `leader::rollback_tests`, and the scenarios `uncommitted_failure_denies_paid_id`, `second_restore_cancels_paid_id` and
`second_restore_denies_paid_id`.

`known/upgrade_commits_stale_cancellation` covers the uncommitted failure of 0.1.0.
