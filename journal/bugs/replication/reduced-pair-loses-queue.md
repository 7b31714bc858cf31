# Reducing a pair to one node lost queued payments

**Found by** a model that tested membership changes on a network founded with the real commands.

**How it showed.** After `set-addresses --change-node-count`, node 0 restarted first. Node 1 took over meanwhile and answered 202. Node 0 then claimed the register as the only node, and that payment was gone.

**Cause.** Replication never read the ledger's address record. So the removed node could become the sole writer, and the remaining one treated it as lost.

**Fix.** A node that the record omits claims no register. That leaves a removed node that was the sole writer already, or has not seen the block. For those, the remaining node waits until it gets that node's data directory or `lost_replicas = [1]`.

Blocking every election while the counts differ was simpler, but would have stopped a trio whose leader restarts first. Voters of the old list are safe, because the new list's recovery needs them.

**Cost.** The member does not pay while the remaining node restarts. Removing a dead sole writer needs `lost_replicas = [1]`.

**A second model** lost the queue twice more. A remaining node with an empty disk had no pair's log, so it never read the register; it now does if the member has ever changed its addresses. And the start asked the ledger twice, and forgot the first answer if the second was slow. A trio that becomes a pair still loses what only the removed node and a lost disk had, which is a loss of two disks.

**Tests.** `removed_node_does_not_take_over_but_a_listed_one_does`, `only_address_waits_while_the_removed_node_has_the_only_complete_log`, and the scenario `membership/reducing_a_pair_loses_queued_payments`.
