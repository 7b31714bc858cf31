# A log without its history took its queue with it

Both expected failures below are fixed since. See [the decision](../../decisions/requeue-and-restore.md).

**Found by** a model that tested the storage fixes.

**How it showed.** A pair's sole writer, or a member's only node, lost its index and history that no sibling had. The member reported a rollback, and every queued payment of the intact log was 404.

**Cause.** The log [cannot be continued](../storage/log-without-history.md), because only the lost entries had the ids that it has used. So the start gave it up whole.

**Fix.** The start first copies that log to `discarded-log/`. Once the member has recovered, the node replays the copy and sends its unfinished payments to the leader, which accepts
them like a retry, but holds each new one for a confirmation. That is as safe as a restored queue, however old the log is: a known id changes nothing, an id with a backed-up failure is dropped, and a forgotten
payment holds the rest until its id is back. The node is not ready until then, and starts again after a crash.

| Rejected | Why |
|---|---|
| Continuing the log, with the lost range marked as unrecovered | Every later position is chained to the lost entries, so the snapshot and the siblings' histories could never match |
| Submitting the payments without a hold | The member would pay by itself after a reported rollback, perhaps from a log that is not the latest |
| Requeueing payments to a payee that an operator has reconciled | The first version did. An old log then revived a paid withdrawal, whose id was lost for good, and a confirmation paid it again |

**Cost.** A new request between siblings and a new record, in version 6. A requeued payment has a new `accepted_at`, from which its default expiry counts.

**What remains.** It is still a reported rollback, and a lookup can get 404 in the moment before the requeue. Payments to a reconciled payee are not requeued. A write that was never committed returns too, like a delayed request, but held.
The lost entries themselves return only as after the loss of a disk.

**Tests.** The scenarios `known/discarded_log_loses_queue`, `known/discarded_log_revives_finished_payment` (also with `--reconciled`) and `known/lost_history_and_index_discard_log --unshared-history`, and `log_that_is_given_up_is_kept_even_after_an_interruption`.

**Expected failures.** `known/discarded_log_revives_finished_payment --reconciled --scheduled-withdrawal` and `known/lookup_before_requeue_gets_404`.
The 404 appeared only for a member whose lost history had no outgoing payment.
