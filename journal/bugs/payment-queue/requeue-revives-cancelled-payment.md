# The requeue of an outranked log revives a cancelled payment

Fixed since: the payment is refused as a possible duplicate. See [the decision](../../decisions/requeue-and-restore.md).

**Found by** a model that tested [that requeue](../storage/backup-replaces-intact-logs.md), which introduced it.

**How it showed.** A payment was cancelled, 40,000 others expired, and the trio lost its disks. Two nodes were later restored from a backup from after the loss, and one from a volume snapshot from before the cancellation. The payment returned as `queued`, and a confirmation paid it.

**Cause.** The snapshot counts as an intact log, although it is the abandoned one. The requeue skips only the failed ids whose hashes are retained.

**Open.** No fix was attempted. Skipping the requeue whenever failed ids are forgotten would lose accepted payments instead, whereas a revived one waits for a confirmation.

**Test.** `known/requeue_revives_cancelled_payment`, an expected failure.
