# Congestion and failover on five unequal sites

## The question

The simulator has no real TCP, no handshakes and no followers that take over. On 100 two-core machines in five sites: do less parity and repair by shards end the collapse
when one site's machines are capped at 25 Mbit/s, and what do a follower's passive links save when three machines vanish?

## The answer

Less parity and repair by shards do not end the collapse, and a [signal of congestion](../decisions/congestion.md#the-signal) does only if it comes early. [Passive links](../decisions/silent-failures.md#passive-links) save most of a takeover, but not the catch-up after it.

300 members ran as 750 nodes, in sites of 40, 20, 20, 10 and 10 machines that were 20 to 250 ms apart, with an MTU of 1,500 and 6,000 uneven payments/s. The builds had no link-time optimization, and
temporary environment variables chose the variants. Every run saved every payment, with no violation. Without a cap, one run of 20 s, which began 25 s after the start, had a p50 of 330 and a p99 of 582 ms. No run had 70bcbd7, and Far and thin was not run.
