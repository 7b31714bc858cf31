# What the new fault handling costs

Pings, link reports, witnesses and fitness were each designed apart, and each looked cheap. Together they slowed 750 nodes on one machine, and once
kept them from starting at all. No test in the suite is large enough to show either.

## Finality on one machine

300 members at 6,000 payments/s on an otherwise idle 32-core machine. Each row alternated with version 0.1.0, three runs each. Times are in ms.

| Commit | Change | Runs | p50 | p99 | 0.1.0's p50 | 0.1.0's p99 |
|---|---|---|---|---|---|---|
| cb9f637 | Every link is pinged every 3 s | 20 s | 506, 649, 526 | 954, 1,472, 1,045 | 343, 327, 334 | 558, 598, 669 |
| ab091d5 | 13 pings per second and leader; witnesses added | 20 s | 507, 445, 448 | 870, 732, 765 | 338, 326, 321 | 816, 523, 579 |
| c9baa3c | A timer of 500 instead of 100 ms; fewer sibling and uplink pings | 60 s | 425, 416, 431 | 665, 755, 803 | 336, 324, 342 | 589, 500, 712 |

In the last row only the new build repeated a tenth of its calls. Other commits lie between the rows, so no row is one change by itself.

A CPU profile was flat and pointed nowhere. Counting context switches did better: at 30 members, before the last row's changes, an idle node woke 61 times
per second and used 8.7 ms of CPU time, against 16.5 times and 2.5 ms in 0.1.0. The remaining 90 ms of the median are not explained.

The gap grows with the rate. At 30,000/s, in alternating runs of 8 s on 30 cores of a busier machine, c9baa3c had a p99 of 3,849, 2,904 and 1,743 ms, and
0.1.0 had 2,712, 1,131 and 977 ms. That was not profiled.

## A start that never finished

On a busy machine with about 14 free cores, a new network of 300 members was not ready after several minutes. The profile showed TLS handshakes,
and one pair's nodes had sent 270,000 failover messages each. Our reading is that late heartbeats deposed leaders, each new leader dialed 299 members, and that
work made more heartbeats late.

| Build, on 10 cores | Until all 750 nodes are ready |
|---|---|
| 0.1.0 | 20, 23, 16 s |
| be3e02f: claims and pings back off, and election timeouts stretch | Not within 60 to 70 s, in three runs |
| c9baa3c: link timeouts also stretch while the node's own timer is late | 49 s, in one run on another machine, with the data in memory |

In that last run a leader sent each peer about ten link reports and as many acknowledgements, which were its most frequent messages beside those of failover.
They are the next thing to reduce.

## Many machines

The manual has the runs of c9baa3c. These are from a build shortly before b939c04, which also gave the manual's rows for capped links. Its six-site row is older still.

| Network | Load | p50 | p99 |
|---|---|---|---|
| Uniform, release 0.1.0 | | 373, 376, 378 | 545, 546, 566 |
| Uniform | | 388, 366, 369 | 785, 536, 694 |
| Thin | | 416, 399, 419 | 788, 590, 817 |
| Far | | 511, 508, 530 | 915, 919, 920 |
| Far and thin | | 494, 503, 517 | 1,148, 886, 903 |

On Uniform, four of the six runs of the two new builds have a p99 above all three of 0.1.0. The cause is not known.
