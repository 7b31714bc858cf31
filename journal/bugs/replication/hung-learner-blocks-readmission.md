# A trio did not readmit a node while the disk of a restarted one hung

**Found by** a model that tested [the previous fix](hung-disk-blocks-rejoin.md).

**Symptom.** One node was excluded. A second restarted, and its syncs hung before it was a voter. The member did not pay, even once the first was back.

**Cause.** Only a voter could confirm the release of an exclusion, or the leader's term for the admission of the third node.

**Fix.** A learner that the leader has admitted confirms both. Its admission already shows that no promise which it has forgotten can elect anybody, and neither confirmation says anything about its log.
The leader begins such a release only if that learner's disk is slow. Until the learner is a voter, the exclusion is all that shows that the leader's log is complete.

**Cost.** The release waits for 1.5 s of slow writes.

**Tests.** `excluded_node_is_readmitted_while_the_disk_of_a_restarted_partner_hangs` and the scenario `known/hung_learner_blocks_readmission`. The model of three nodes has both confirmations,
and still finds a violation if a learner confirms without its admission.
