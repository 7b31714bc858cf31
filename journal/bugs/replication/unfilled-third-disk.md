# A trio reported a rollback although nothing was lost

**Found by** a model that tested the storage fixes.

**Symptom.** The third node of a new trio had a disk fault at its first write. After one more node lost its disk, the member reported a rollback and held its queue. The remaining log was complete.

**Cause.** A node with a disk fault closes its links but keeps listening. So it was excluded only after 60 s, and until then the remaining node could not know that the other two had committed nothing without it.

**Fix.** A node that closes its link before it is a voter is excluded at once. The exclusion is the existing promise, so no true rollback goes unreported.

**Cost.** If that node's link returns while another node is down, it cannot rejoin until that one is back.

**What remains.** Exclusions are in memory. If the remaining node restarts too, the rollback is still reported (`--restart`). Its disk cannot show that the third node was never filled.
It sees two empty disks, exactly as if the other two had committed without it and then lost theirs. There are two ways to tell these runs apart, and each causes a worse fault:

- A durable exclusion. Its release then needs a write on the partner's disk, so a [hung disk](hung-learner-blocks-readmission.md) stops a trio with two healthy nodes. A release without that write would hide a true rollback.
- An identity for the third node's original, empty directory. A machine that is reset to the image from its installation has that identity too, and would hide a true rollback.

Neither was built.

**Tests.** `loss_of_one_disk_is_no_rollback_if_the_third_node_failed_before_its_first_write` and the scenario `known/unfilled_third_disk_reports_rollback`.
The simulator requires the member to stay intact through such a disk loss if the remaining node has an agreed exclusion. It permits a rollback only without one, or once that node crashes before a sibling is refilled.

**The same report without a restart.** The simulator's case in which the follower loses its disk failed in 12 of 30 seeds. The leader released the exclusion as soon as the unfilled node
answered. From then until that node was refilled, nothing showed that either remaining log was complete by itself. So the window was not a race of a few milliseconds: it lasted for the whole refill, and for either disk.

An excluded node with an empty or restored log is now admitted, refilled and promoted under the exclusion, and released only as a voter. The model of three nodes has that admission.
The cost is that the trio waits for its second node if that dies during the refill, as it does while the third is down. A node that returns with its log is still released at once.
`loss_of_either_disk_is_no_rollback_at_any_step_of_an_excluded_nodes_refill` loses each disk at each of 40 steps.

The case with a restart is a known issue, whose [fix was not built](../../decisions/fault-model.md#fixes-that-were-not-built). A third design was considered for it: a durable exclusion only of a node that was never filled. It hides a true rollback even without a mistake, because a
volume snapshot keeps it: `copy_from_before_the_third_disk_was_filled_is_a_rollback_beside_two_empty_disks` has that run.
