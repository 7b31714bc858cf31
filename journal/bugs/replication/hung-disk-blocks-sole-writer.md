# A pair's sole writer did not resume after a restart while its sibling's disk hung

**Found by** a model that tested replication on real processes.

**Symptom.** Node 0's syncs hung, so node 1 wrote alone. After node 1 restarted with its intact disk, the member paid nothing while that disk hung.

**Cause.** The hung node still took entries into memory, so the logs tied and the lower index won. The writer left the claim to node 0, which may not claim before its log is durable.

**Fix.** A node that outranks its sibling but may not claim sends its state instead of a pre-vote. The registered writer then resumes alone, as it does when the sibling is unreachable.
To the election this is a lost message, so no safety rule changes.

**Cost.** Such a recovery does not use the hung node's log. As with a sibling that is down, an old copy of the writer's disk that is not recognized as one is then not corrected from that log.

**What remains.** If the healthy node is not the registered writer and does not outrank the hung one, the recovery still waits for the hung disk, which may have the only complete log.

**Tests.** `sole_writer_resumes_after_a_restart_while_its_sibling_has_a_stalled_disk` and the scenario `known/hung_disk_blocks_sole_writer`.

**Expected failures.** That scenario shows the remaining wait with `--empty-disk`. A restart of both nodes did not, because the hung node's log was durable.
The old copy has no test.
