# A pair that is reduced to one node reports a rollback (open)

**Found by** a model that tested replication on real processes.

**Symptom.** The operator stops both nodes, removes the second address, deletes `network.json` and starts node 0. Nothing is lost, but the member reports a rollback and holds its queue.

**Cause.** A node with one address does not read the register. Its last term lists two nodes, of which either may have written alone.

**Why it is open.** The node could claim the register like a sole survivor. But the only remaining node always has index 0, and a node may start from a sibling's data.
A stale node 1 that is started as node 0 would take the sole writer's record for its own, and a real loss would go unreported. A safe fix must know which node wrote the log, also across an interrupted start, and was not attempted.

**Workaround.** Declare node 1 lost before its address is removed, as `docs/operations.md` now says.

**Tests.** The scenario `known/reduced_pair_reports_rollback` is an expected failure.
