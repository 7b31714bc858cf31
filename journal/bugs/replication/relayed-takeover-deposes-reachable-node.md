# A node relayed the swap that deposed it, for a sibling that could not learn the result

**Found by** a model that tested the replication fixes.

**Symptom.** With q - 1 witnesses, a pair stopped paying when its follower had no link to the ledger and received nothing from the leader.

**Cause.** The leader submitted the follower's takeover. The record deposed the leader, and the block never reached the follower.

**Fix.** A node relays an unshared record only while its owner's pre-vote says that it hears this node.

**What remained.** The link could [fail after the relay](link-fails-after-relayed-takeover.md).

**Tests.** `takeover_is_not_relayed_for_a_sibling_that_cannot_receive_the_result` and the scenario `known/relayed_takeover_deposes_reachable_node`.
