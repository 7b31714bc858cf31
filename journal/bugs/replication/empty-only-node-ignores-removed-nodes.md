# An only node with an empty disk did not wait for the removed nodes

**Found by** a model that tested the operator's procedures.

**How it showed.** A pair was reduced to one node, replaced its key, and started that node with an empty disk. It reported a rollback, and the removed node's queue was lost.
A trio that published two addresses and then one without a restart lost its queue in the same way, and its running nodes were deposed. `set-addresses` refuses that only if its own node still has its data.

**Cause.** The register was empty in both cases, and the ledger does not know how many nodes a founder has. So the node looked like a member's only node that had moved, which must not wait.

**Fix.** From format version 9 on, `set-addresses` adds a flag to the record's serial when it reduces a member to one node. A node with an empty disk and an empty register then waits for the removed node's data, or for `lost_replicas = [1]`.
The serial keeps the flag in later records and already reaches the node's start, so neither a transaction nor a field is new.
Another model found that this stopped a firm that reduced itself before its first start (`operator/reduction_before_first_start_waits`). So the wait also needs a signed header at a witness, or a replaced key.

**Cost.** A reduced member that later replaces its key needs `lost_replicas = [1]` whenever it starts with an empty disk. Its status says so. A reduction from before version 9 has no flag.

**Tests.** `operator/new_key_makes_reduced_pair_lose_queue --empty-disk`, `operator/empty_only_node_deposes_running_trio` and `reduction_flag_needs_version_9_and_stays_in_the_serial`.
