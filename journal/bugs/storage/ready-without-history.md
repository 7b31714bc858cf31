# A node was ready before it had its history back

**Found by** a model that tested the storage fixes.

**How it showed.** One node of a pair restarted without its `history` file and was ready at once. Its sibling then lost its disk, and with it the only copy of the feed.

**Cause.** The node kept its log and repaired the history in the background, which was only a warning.

**Fix.** The `storage` check fails while an entry is damaged. After damage that a start or the scrub finds, it fails until the scrub reaches the end. Rewritten frames are synced first.
A leader that no sibling can repair passes only `scope=node`, because a sole writer, or the same damage on all nodes, would otherwise leave a load balancer without a node. At first it
passed plain `/readyz` too, although its stopped sibling might hold the only intact copy. The file `history-damaged` carries an unfinished repair across a restart.

**Cost.** One sync per repaired range. The repair takes one round trip per entry, so an empty data directory gets a long history faster.

**What remains.** Damage that no read has met yet cannot affect readiness. Verifying the whole history before each start would take hours, and miss damage that arises a second later.

**Tests.** The scenarios `known/ready_without_history` and `known/leader_ready_with_damaged_history`, `unfinished_repair_outlasts_a_restart`,
`truncated_history_that_the_index_covers_is_refilled_without_losing_the_log` and `truncated_history_is_repaired_from_siblings`.
