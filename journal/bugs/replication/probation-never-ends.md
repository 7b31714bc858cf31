# Short stalls kept a pair's follower on probation forever

**Found by** a model that reviewed the rules for stalling nodes, before their release.

**Symptom.** After four pauses of 1.5 s, a pair's follower paused for 300 ms every 10 s. It never rejoined, so the member wrote to one disk, and a crash of the leader stopped it.

**Cause.** Every stall of 250 ms restarted the [probation](stalling-node-keeps-its-role.md), although such a stall excludes no follower. It also kept the count of exclusions from expiring.

**Fix.** Only a stall that can cause an exclusion counts for either: one of 750 ms, or the third within five samples.

**Test.** `rare_short_stalls_do_not_extend_the_probation_of_a_follower`.
