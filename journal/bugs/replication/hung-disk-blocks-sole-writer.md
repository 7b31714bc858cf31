# A pair's sole writer did not resume after a restart while its sibling's disk hung

**Found by** a model that tested replication on real processes.

**Symptom.** Node 0's syncs hung, so node 1 wrote alone. After node 1 restarted with its intact disk, the member paid nothing while that disk hung.

**Cause.** The hung node still took entries into memory, so the logs tied and the lower index won. The writer left the claim to node 0, which may not claim before its log is durable.

**Fix.** A node that outranks its sibling but may not claim sends its state instead of a pre-vote. The registered writer then resumes alone, as it does when the sibling is unreachable.
To the election this is a lost message, so no safety rule changes.

**An empty or old disk of the writer.** That fix left two faults. With an empty disk the writer could not resume, and the member waited for the hung disk. With an unnoticed old copy it resumed, and dropped
the entries in the hung node's memory. The hung node now claims without a durable log if that cannot lose anything: its disk already has the sibling's last entry, or the sibling lacks an entry that is known to be committed.
It commits nothing, refills the sibling from memory, and hands over because its disk is slow. If its disk lacks some of the sibling's entries, the claim is a rollback, so a crash before the refill is reported.

**Tests.** `sole_writer_resumes_after_a_restart_while_its_sibling_has_a_stalled_disk`, `sole_writers_old_or_empty_disk_is_refilled_from_a_sibling_with_a_stalled_disk` and the scenario `known/hung_disk_blocks_sole_writer`.
