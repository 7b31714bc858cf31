# A fault elsewhere made a node discard its intact log

**Found by** a model that tested the operator's tools, and one that tried faults known from other systems.

**How it showed.** Acknowledged payments became 404 after one read of the log failed with `EIO`, after the index's volume was unavailable or failed its syncs during
a rebuild, and after an archive segment that held the snapshot's position was corrupt for three seconds.

**Cause.** Recovery rejected a generation for any error of the kinds that mean corruption, whichever file it came from, and `EIO` was mapped to such a kind.

**Fix.** Only a failed check of bytes that were read from the log or the history file rejects a generation.

- `EIO` is a storage fault, which the node reports and retries. A limit on the retries was rejected, because an outage can outlast any limit. Only data that exists
  elsewhere is replaced after it: the index, the previous generation, and after four attempts the witness table.
- An error of the index during a start invalidates the index and fails that start.
- A wrong checksum at the snapshot's position is an error of the archive if that segment is corrupt.

**Cost.** A node with a permanently unreadable sector in its current log no longer repairs itself. Its status names the file, and the operator rebuilds it.

**Tests.** `storage::tests::intact_data`, and `corrupt_segment_with_the_position_of_the_snapshot_discards_nothing`.

Its scenarios include `operator/corrupt_segment_discards_state`, `operator/index_sync_error_discards_state`, `operator/index_volume_fault_discards_state` and
`outside/transient_read_error_discards_log`.
