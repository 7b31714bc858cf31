# A stale node takes over if the witnesses lose their tables and their logs (open)

**Found by** the model that wrote [the header check](lost-witness-tables.md), and reproduced on real processes.

**Symptom.** A pair's follower is paused, and its leader accepts a payment alone and dies. Every witness is reverted to a volume snapshot from before the pause. The follower resumes, and leads without that payment.

**Cause.** No witness that replies has the sole writer's record or a header that it signed. A witness has no such header either if a seal is the pair's head.

**Why it is open.** After those snapshots, every running process is in the same state as if the leader had died at the moment of the pause, and the follower must then take over.
Only the ledger could tell the two runs apart, and a takeover must not need the ledger. More than f members are rolled back here, which is outside the fault model.

**Test.** The open case `known/lost_witness_tables --all --volume-snapshots`.
