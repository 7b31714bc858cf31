# A pair that replaced its key reported a false rollback, and a reduced one lost its queue

**Found by** the simulator's random faults, and by a model that tested the operator's procedures.

| How it showed | Cause | Fix |
|---|---|---|
| A pair lost one disk and replaced its node key. It reported a rollback, and held its queue. | Each key has a register of its own, so nothing showed that the lost node had not written alone. | With one intact log, the member abstains, and reports a rollback only if the recovery finds one. |
| A pair was reduced to one node and replaced its key. The remaining node did not wait for the removed one, which had written alone. | The same | It waits if the register is empty, unless its own disk says that it wrote alone. |
| The remaining node had an old or damaged disk, and did not wait either. | Only an empty disk waited. | It waits whenever the pair shared its writes and its start would be a rollback. |
| A trio that became a pair never waited for its third node. | The rule covered only one address. | A pair begins no rollback if the third node was in the write quorum of its best log, or wrote alone later. |
| `set-addresses` let a trio become one node in two steps without a restart. | It compared only with the address book. | It also compares with the count at the node's last start. |

A sole writer shows a change to the queue only after a later header is certified, so the chain reveals that loss without the register. It may have endorsed in secret, which the abstention covers.
The claim is still stored as a rollback, and one record of the new term withdraws that. So a crash in between errs on the safe side.

Carrying the old key's record over to the new register was not built. A thief can write that record, and the ledger's copy, the handover reports and the witnesses' merges would each need a rule for it.

**Cost.** The fix of the false report needs format version 9. If the lost node did write alone, and no header or endorsement of it is in the cut, the loss of a write that is no change to the queue, such as a new token, has only `member.restarted`.
A reduction together with a new key needs `lost_replicas = [1]`, and a plain copy of the removed node's directory needs that or a confirmed move.

With an empty disk too, the remaining node [needed the ledger to show the reduction](empty-only-node-ignores-removed-nodes.md).

**Tests.** `pair_that_loses_a_disk_and_replaces_its_key_reports_a_rollback_only_if_that_node_wrote_alone`, `pair_that_reports_no_rollback_loses_no_hidden_certificate_that_its_sole_writer_has_signed`,
`operator/trio_becomes_one_node_without_a_restart`, `operator/new_key_makes_reduced_pair_lose_queue`, `operator/reduced_trio_loses_queue_of_removed_node` and `operator/reduced_pair_with_old_disk_loses_queue`. The simulator's random rotations no longer skip a pair that has lost a disk.
