# A trio with one hung disk never readmitted a restarted node

**Found by** a model that tested replication on real processes.

**Symptom.** A follower's syncs hung, and the leader restarted. The member paid nothing while the disk hung, although two nodes were healthy.

**Cause.** The hung node won the election, excluded the stopped node and handed over. Its successor inherited the exclusion, and changed an exclusion only with a partner that was in sync.
That needs the new term's first entry on the hung disk.

**Fix.** A release needs only a partner that is a voter and answers. As before, the leader keeps its own promise until the partner has confirmed the round, which takes no disk write.
Beginning an exclusion and relying on it still need a partner that is in sync.

**Cost.** None known.

**Tests.** `excluded_node_rejoins_while_a_voter_has_a_stalled_disk` and the scenario `known/hung_disk_blocks_rejoin`.
