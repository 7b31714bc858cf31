# Queued payments were lost with the disk of a pair's sole writer

**Found by** a model that compared the fault model with the records. The model promises that one lost disk loses nothing confirmed.

**How it showed.** One node of a pair was down. The other answered 202 for scheduled and unfunded payments, and then lost its disk. The member reported a rollback, and those ids got 404.

**Cause.** The answer waited for a certified header, which reveals the loss, but the payment was on one disk.

**Fix.** The answer also waits for [copies at other members](../../decisions/copies-of-a-sole-writers-queue.md), from which the pair requeues after a rollback.

**Tests.** `known/sole_writer_disk_loses_queue`, also with `--declare-lost`, and the simulator's `queue_copies`.
The copies also fix `known/copy_displaces_sole_writer --paused`, in which a copy of the writer replaces the paused original.
