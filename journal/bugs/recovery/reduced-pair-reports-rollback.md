# A pair that was reduced to one node reported a rollback

**Found by** a model that tested replication on real processes.

**Symptom.** The operator stopped both nodes, removed the second address, deleted `network.json` and started node 0. Nothing was lost, but the member reported a rollback and held its queue.

**Cause.** A node with one address did not read the register. Its last term lists two nodes, of which either may have written alone.

**Fix.** A node that starts alone from the log of a pair claims the register like a sole survivor. It always has index 0 and may have either node's data, so it does not trust the owner in the record.
A shared record holds for both logs. An unshared one is its own only if its log ends in that ballot and its `witness` file says that it wrote alone. Its own records have the owner 3, so it recognizes
them after an interrupted start.

**Cost.** That first start needs the witnesses. The `witness` file is written beside the log, so it can be one sync late. A former sole writer that crashes within that sync of following its successor, and is then
the one that is kept, takes the successor's record for its own. Only the chain then reveals the rollback, which it does for every change that a client was shown.
A [later fix](reduced-survivor-reports-rollback.md) replaced that flag by the node's former index, which a takeover does not change.

**Tests.** `removal_of_an_address_is_a_rollback_exactly_if_the_removed_node_wrote_alone`, and the scenario `known/reduced_pair_reports_rollback`, also with `--sole-writer` and `--keep-second`.
