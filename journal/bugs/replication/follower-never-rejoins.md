# A follower never rejoined a leader that was rolled back

A model found it by reading the code. The follower had committed entries that the leader had lost, and the leader's first heartbeat matched
below them. Every append then failed, but the match told the follower that it needed no snapshot. The pair stayed on one disk.

A match now counts only if it includes every committed entry of the follower. It costs nothing.

Test: `follower_that_committed_beyond_a_rolled_back_leader_rejoins`.
