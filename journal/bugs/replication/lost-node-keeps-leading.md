# A node that was declared lost, or a copy, led beside the real one

**Found by** a model that tested the known limits.

**Symptom.** One node of a pair was declared lost while it ran. Both nodes led, and each confirmed cancellations of ids that the other had paid. Separately, a copy of a paused sole writer
took over, the original exited as a duplicate, and its queue was lost.

**Cause.** A sole survivor led without telling anybody. A sole writer's log could resume alone, even if it was known to be a copy.

**Fix.** A sole survivor claims the register, and copies its record to the ledger. A witness replies to every connected node of the member, and each node now reads the record in any reply. A
higher record deposes the leader and the voters, also in a trio. A survivor claims at most once per run. A log that is known to be restored or copied waits for its sibling, and
opens no link to other members meanwhile, so the original keeps its identity. It also delays its hello to a sibling by 750 ms, within which a running original connects.

**Cost.** A sole survivor needs the witnesses at its first start. Claiming at every start, as we first did, stopped a bare quorum during a ledger outage, so a restart continues the ballot. Lost nodes that reach clients, but neither a witness nor the ledger, cannot be told: to them it is a partition, during which a trio must keep
answering. A volume snapshot of a paused sole writer cannot be told from its restart, nor a paused original from a dead one once the copy has the sibling's vote.

**What remains.** Two lost nodes of a trio that are cut off in this way still answer reads, and accept payments that the member never pays (`known/isolated_lost_node_answers`). They confirm no cancellation, which
needs a quorum of members. They receive exactly the same inputs as two nodes in a partition whose sibling has failed, so no rule can stop the one and not the other. Stopping both would end reads and scheduling in every
outage of the uplink.

**Tests.** `sole_survivor_deposes_running_nodes_that_are_declared_lost`, `reply_to_another_node_reveals_its_record_only_if_signed`, and the scenarios `lost_node_still_running` and
`copy_displaces_sole_writer`.

Its scenario is `known/survivor_restart_needs_ledger`.
