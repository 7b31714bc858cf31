# After a seal, an only node with an empty disk did not wait for the removed nodes

**Found by** a model that tested recent fixes on real processes.

**How it showed.** A trio closed its account, published two addresses and then one, and started node 0 with an empty disk. The node did not wait for its siblings' data. A refused hold got 404, and a saved payment had no metadata.

**Cause.** A node took a start for its member's first if no witness had a header and the key was the first. But a witness omits a head that is a seal, and a new key is only one reason for a seal.

**Fix.** The start counts as the first only if a block shows the member's chain in generation 0. That replaces the check of the key. Without a block the node waits, because the witnesses may answer earlier than the ledger.

**Cost.** The first start of a reduced member waits for one block. If its chain was sealed before that start, it needs `lost_replicas = [1]`, because the ledger does not show whether a node has run.
So does a reduced member with an empty disk whose witnesses are gone, after its departure or a dissolution. A member that always had one node is not affected.

**Tests.** `operator/sealed_only_node_ignores_removed_nodes` and `operator/reduction_before_first_start_waits`.
