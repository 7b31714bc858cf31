# A node without its history and its index gave up a newer log

**Found by** a model that tested the storage fixes.

**How it showed.** A pair's sole writer lost `history` and `index/`. Its intact log went to `damaged/`, the sibling's older log won as a reported rollback, and a payment that got 202 was gone.

**Cause.** A snapshot is usable only with the history before it, or with an index of that history. The node decided that before it had any link.

**Fix.** Before it gives up a log, the start connects to the siblings and fetches each entry that it cannot read. It writes them to `history` only once their chained checksum leads to an intact
frame or to the snapshot. It waits for a sibling without a timeout, because it could not continue without one after giving up the log either. A shutdown meanwhile discards nothing.

**Cost.** One round trip per entry, and room for a second copy of the missing range, even on a follower whose log is not needed. Ten seconds more if no connected sibling has an entry.

**What remains.** If the lost entries were on no other node, the log is still given up, as a reported rollback. Those entries were the only record of their ids, so continuing the log would pay a repeated id
again without any report. Its queue [is kept](../recovery/discarded-log-loses-queue.md).

**Tests.** The scenario `known/lost_history_and_index_discard_log`, also with `--late-sibling`.
`history_without_an_index_is_refilled_from_a_sibling_even_after_an_interruption` and `diverged_history_of_a_sibling_is_not_copied`.
