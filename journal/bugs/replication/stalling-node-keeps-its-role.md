# A node that kept stalling stayed a leader, or in a pair's write quorum

**Found by** a model that tested failures under load.

**Symptom.** A trio's leader, or a pair's follower, hung for 0.7 s and then for longer each time, up to 2.3 s. Its firm's p99 was 2.3 to 2.5 s for as long as that lasted.

**Cause.** Each late heartbeat lengthened the timeouts of the healthy sibling that waited for it. A pair's leader also admitted its follower again as soon as that had caught up.

**Fix.** Nodes [report their stalls](../../decisions/starved-nodes.md). A reliable node does not lengthen its timeouts for the only sibling that stalls, and a pair's follower has a probation that doubles.
Ignoring every late heartbeat would have been simpler, but a congested link or an overloaded machine delays heartbeats too, and a failover cures neither.
A pair's follower with spare CPU time also no longer waits for a client's call before it replaces a hung leader that was sending it writes.

**Result.** From 16 s after the first stall, the p99 was 258 ms with the stalling leader and 287 ms with the stalling follower. The worst 4 s window had 1.2 s. Each figure is one run of seven members.

**Tests.** `stalls_of_a_leader_do_not_lengthen_the_timeouts_of_healthy_siblings`, `follower_of_a_pair_leaves_the_write_quorum_until_its_stalls_cease` and `leader_with_short_stalls_hands_over`.
