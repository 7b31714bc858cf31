# A pair's leader without an uplink never handed over to a sibling with a slow disk

**Found by** a model that tested replication on real processes.

**Symptom.** The follower's syncs took 350 ms, so the leader wrote alone. Then the leader lost its links to the other members. The member paid nothing while both faults lasted.

**Cause.** Only a voter can take the leadership, and the leader refused to make a slow sibling a voter, whatever its own impairment.

**Fix.** While the leader is to hand over for lack of an uplink, it lets a slow sibling join, and does not claim the register because of that disk.

**Cost.** Until the uplink returns, the member writes at the speed of the slow disk.

**Tests.** `leader_without_an_uplink_hands_over_to_a_slow_sibling` and the scenario `known/slow_follower_blocks_handover`.
