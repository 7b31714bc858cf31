# A node relayed the swap that deposed it, for a sibling that could not learn the result

**Found by** a model that tested the replication fixes.

**Symptom.** With q - 1 witnesses, a pair stopped paying when its follower had no link to the ledger and received nothing from the leader.

**Cause.** The leader submitted the follower's takeover. The record deposed the leader, and the block never reached the follower.

**Fix.** A node relays an unshared record only while its owner's pre-vote says that it hears this node.

**What remains.** The expected failure `known/link_fails_after_relayed_takeover`: if the sibling link fails between the relay and the next block, the pair waits until one of the owner's two links returns. A submitted swap cannot be recalled.

**Tests.** `takeover_is_not_relayed_for_a_sibling_that_cannot_receive_the_result` and the scenario `known/relayed_takeover_deposes_reachable_node`.
