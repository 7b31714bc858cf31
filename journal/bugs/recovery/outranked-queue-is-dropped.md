# The queue of an outranked log is not always requeued

Fixed since. See [the decision](../../decisions/requeue-and-restore.md), and [the fix for an id that both logs have](abandoned-payment-keeps-id.md).

**Found by** a model that tested the [requeue of an outranked log](../storage/backup-replaces-intact-logs.md).

**How it showed.** An abandoned log with a ballot from a wrong clock won a reported rollback. A payment that had got 202 was lost, although a trio's one intact disk had it.

| Trigger | Cause | State |
|---|---|---|
| The third node is declared lost (`--lost-node`) | Two nodes recover through the register, and that vote saved no log | Fixed |
| The abandoned log is a volume snapshot (`--volume-snapshot`) | It is not marked as restored, so the voter sees an ordinary newer log | Open |
| The abandoned log has the id with other fields (the default) | An id has one payment, so the requeue gets `IdConflict` | Open |
| The abandoned log has reconciled the payee (`--reconciled`) | The requeue drops such payments, because it cannot identify a paid one | Open |

**Fix.** A recovery vote saves the log as an ordinary vote does, if the candidate's last term had three nodes. Pairs are unchanged.

**Cost.** A [forgotten cancellation](../payment-queue/requeue-revives-cancelled-payment.md) can return on this path too.

**Not attempted.** Saving the log for every higher ballot would requeue stale queues after ordinary recoveries. The other two cases need the abandoned log's records to be overridden, which could pay an id twice if that log is in fact the newer one.

**Test.** `known/outranked_queue_is_dropped`, with the options above.
