# A node overwrote the log that could repair a corrupt history entry

**Found by** a model that tested the operator's commands.

**How it showed.** A pair ran on one node, which found a corrupt entry in its newest history and only asked its absent sibling. Two snapshots later the entry was lost: its payments and the feed got 503, and the sibling could not rejoin.

**Cause.** Since damaged entries stopped being storage errors, nothing reopened the storage, and only a reopening replays the log.

**Fix.** If the log still covers the entry, `poll_damage` flushes the index and returns a storage error. The reopening recreates the entry, also after a failed read. If it cannot, as across a leader's snapshot, the entry is older than the new replayable offset, so the node asks its siblings and does not reopen again.

**Cost.** Such damage stops the node for one reopening, even if a sibling has the entry. Damage that nothing reads within two snapshots still needs a sibling or a backup, and `verify` does not read the history after the snapshot.

**Tests.** The scenario `known/replayable_history_damage_becomes_permanent`, and `damage_that_the_log_covers_reopens_the_storage_once`.
