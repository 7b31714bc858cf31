# A leader with slow links to its siblings was not replaced

**Found by** a model that tested the replication fixes.

**Symptom.** With sibling links of 32 KB/s at the leader, one bulk request of 3 MB stopped every call for the 40 s of the test.

**Cause.** Since [the fix for slow snapshots](snapshot-never-installs.md), any part of a large message counted as a heartbeat or an acknowledgement, without limit. The leader kept its quorum while nothing committed.

**Fix.** Between voters, parts count for at most three election timeouts after the last whole message. Then a trio's followers elect a leader, and a pair's leader writes alone. A learner, or a follower that needs a snapshot, has no limit.

**Cost.** A request that needs more than about 4 s to cross the link causes a failover. Messages that each take less only raise the latency, as does a slow link to a pair's node that is still joining.

**Tests.** `large_message_delays_writes_for_a_bounded_time`, `follower_keeps_its_leader_throughout_a_slow_snapshot_transfer` and the scenario `known/slow_sibling_link_stops_member`.
