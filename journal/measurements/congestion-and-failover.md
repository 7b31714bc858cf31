# Congestion and failover on five unequal sites

## The question

The simulator has no real TCP, no handshakes and no followers that take over. On 100 two-core machines in five sites: do less parity and repair by shards end the collapse
when one site's machines are capped at 25 Mbit/s, and what do a follower's passive links save when three machines vanish?
