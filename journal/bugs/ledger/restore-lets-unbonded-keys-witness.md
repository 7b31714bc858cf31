# After a restore of the ledger, unbonded keys could give a stale node the lead

**Found by** a model that read the commit "Let a pair whose block a restore has discarded take over".

**How it showed.** A pair's node whose view was a closing window old counted every witness of that view as soon as the ledger asked for its cut. Former members could then deny its sibling's record.

**Cause.** The exemption for a discarded view turned the whole rule off, and an unsigned error of a running restore sufficed to trigger it.

**Fix.** The node keeps the roster of the restored chain's latest signed view, which it may not follow. For one closing window, it counts a witness that is in that committee with the same key.

The first version also kept whole pairs from starting during the restore. They were then ready about six blocks later, and `known/backup_seal_ends_by_quorum` missed a closing window under load.
So during a restore the witnesses count while the two nodes are connected.

**Cost.** Such a node without its sibling takes over only once the restored ledger runs.

**Test.** `stale_node_does_not_take_over_through_unbonded_keys_after_a_restore_of_the_ledger`.
