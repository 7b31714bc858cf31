# Congestion and failover on five unequal sites

## The question

The simulator has no real TCP, no handshakes and no followers that take over. On 100 two-core machines in five sites: do less parity and repair by shards end the collapse
when one site's machines are capped at 25 Mbit/s, and what do a follower's passive links save when three machines vanish?

## The answer

Less parity and repair by shards do not end the collapse, and a [signal of congestion](../decisions/congestion.md#the-signal) does only if it comes early. [Passive links](../decisions/silent-failures.md#passive-links) save most of a takeover, but not the catch-up after it.

300 members ran as 750 nodes, in sites of 40, 20, 20, 10 and 10 machines that were 20 to 250 ms apart, with an MTU of 1,500 and 6,000 uneven payments/s. The builds had no link-time optimization, and
temporary environment variables chose the variants. Every run saved every payment, with no violation. Without a cap, one run of 20 s, which began 25 s after the start, had a p50 of 330 and a p99 of 582 ms. No run had 70bcbd7, and Far and thin was not run.

## The probe and the new catch-up

The build had the rules of 50ec94bb, with debug logs and no link-time optimization. The machines and the load were the same as above. Each condition ran once, and saved every payment with no violation.
Settlement was not checked, and no older build ran as a control.

| Condition | p99 of each 10 s window, in ms |
|---|---|
| Congested: the cap visits all five sites, the largest first | **2,831**, 1,939, 1,357, 969, 872, 1,072, 947, 871 |
| Uniform: three machines vanish for 16 s, three times (bold) | 489, 372, **1,496**, 425, 460, 398, **1,684**, 647, 1,830, 2,696, **1,839**, 493 |

**Congestion met its must of 3 s narrowly.** No member signalled before the cap. Within three seconds of it, 116 members had signalled. The worst payer's p99 was 7.9 s, and the slowest payment took 9.4 s.
That payer was one of two members whose leader stopped leading under the cap. Its successor started 0.4 s later, and we did not trace the rest of the delay. The [prototype](../decisions/congestion.md#the-probe)
had a worst window of 1,493 ms. One run each cannot say whether the stricter rule or chance made the difference.

**The takeovers met the must of 2 s, but the run did not.** The two slow windows without a failure began when the second set of machines returned. One machine had taken over three leaders, among them the busiest payer's.
Seven of its nodes reconnected to their siblings within 1.2 s. Its timers then ran up to 1.5 s late, and its leaders fetched cuts for about 15 s. We suspect the cost of serving the returning followers, but took no profile.
The run had 30 single signals of congestion, and none changed any member's congestion level.

**One of about 44 new leaders never stopped asking for cuts.** Its member was the aggregator when its machine vanished. It followed the bundles after 2.6 s, but sent about ten requests a second
for over a minute, also after the load had ended. The answers that we read were empty, and the cause is unknown.
