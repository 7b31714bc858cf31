# A node was ready before it had its history back

**Found by** a model that tested the storage fixes.

**How it showed.** One node of a pair restarted without its `history` file and was ready at once. Its sibling then lost its disk, and with it the only copy of the feed.

**Cause.** The node kept its log and repaired the history in the background, which was only a warning.

**Fix.** The `storage` check fails while an entry is damaged. After damage that a start or the scrub finds, it fails until the scrub reaches the end. Rewritten frames are synced first.
A leader that no sibling can repair stays ready, because a sole writer, or the same damage on all nodes, would otherwise leave a load balancer without a node.

**Cost.** One sync per repaired range. The repair takes one round trip per entry, so removing the index too refills a long history faster.

**What remains.** An unfinished repair is not recorded on disk. If the node takes a snapshot and restarts during it, and the remaining damage is beyond the first 64 MiB, it is ready until the scrub gets there.

**Tests.** The scenario `known/ready_without_history`, `truncated_history_that_the_index_covers_is_refilled_without_losing_the_log` and `truncated_history_is_repaired_from_siblings`.
