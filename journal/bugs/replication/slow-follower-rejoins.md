# A follower with a slow disk kept rejoining its pair

A model suspected it from the code, and the replication tests showed it. A follower whose writes took 600 ms was also silent for 1.5 s now and then. After each silence it joined the write quorum,
slowed every write, and cost the leader a new claim: 22 terms in 20 silences.

The leader dropped its comparison with a silent sibling, and with it the finding that the disk was slow. A sole writer now keeps that finding until the disk has kept up for 3 s, or the process
restarts. So its warning about that disk also stays while the sibling is down.

Test: `slow_follower_does_not_rejoin_after_each_silence`. It was not reproduced on real processes.
