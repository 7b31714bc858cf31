# One corrupt history entry erased the queue

**Found by** a model that reproduced the documented limits.

**How it showed.** One byte of an old history entry changed on a member's only node. The next read of the feed made the node start from an empty state, so an
acknowledged payment in its intact log became 404. A pair's sole writer would do the same, although its sibling had the entry.

**Cause.** A failed read invalidated the index. The rebuild failed at the same entry, which rejected both generations of the log.

**Fix.** The index is kept, because it is what still knows the entry's ids, and only the requests that read the entry fail. The node asks its siblings for the
entry, accepts one whose chained checksum leads to a boundary in its index, and overwrites the frame. Two more changes make that cover a start:

- Damage since the previous snapshot is repaired by joining both generations into one log, whose replay writes those entries again.
- The index is flushed once it lacks an entry from before the previous snapshot.

**Cost.** Two new messages between siblings, and up to one more flush of the index per two snapshots and per start. Without a sibling or a backup, the entry stays unreadable.

**What remains.** If neither the index nor the log covers a damaged entry, the node still falls back to an older or empty state, and reports a rollback unless a
sibling is intact. That takes the loss of the index as well, or damage to entries that it has not flushed yet and that the previous generation lacks, as after a
copy from a sibling. Keeping the queue would then forget ids and so pay retries twice. The node now [requeues](../../decisions/requeue-and-restore.md) the payments of that log, which `known/discarded_log_loses_queue --replicas 1 --corrupt` shows.

**Tests.** `storage::tests::intact_data`, `scrubbing_finds_corruption_that_nothing_reads`, and the cluster tests of corrupt history, which now require that the node discards nothing.

Its scenarios include `known/corrupt_history_entry_erases_queue` and `known/missing_catalog_discards_state`.
