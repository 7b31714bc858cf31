# Busy machines, the margin and the interval of a pipelined network

**Problem.** On 100 two-core machines in three sites, 6,000 payments/s had a p99 of 500 to 600 ms, although calm seconds had 340 to 400. Bursts of ten times the rate had 2 s.

**The question for many machines:** what happens in the disturbed seconds, and which measurable property of a member predicts them? The simulator has no packet cost and no stolen time.

**Method.** As in [the first trace](../measurements/payment-trace.md), but of every payment, batch and bundle, with each machine's CPU times. Variants alternated every 3 to 5 s within
one run, because the machines change more between runs than most variants do. The builds had no link-time optimization. Eight to twelve machines lost over 15% of their time to the host.

## What the trace showed

| Cause | Evidence |
|---|---|
| The aggregator's machine is short of time for packets. | A turn added about 20% of a machine, two thirds of it in the kernel and the tunnel. In a bad turn, submissions waited 50 to 170 ms before the aggregator read them. |
| A late aggregator made itself later. | It took every late submission for a missed tick, and sent up to 1,700 reports per second instead of 300. It also lengthened the interval, which cost all payers their phase. |
| Its stall inflated every payer's margin. | The median wait at the aggregator rose from 24 to 60 ms, and took 15 s to return. |
| Both collectors of a site can be slow. | Four of one aggregator's six were on two overloaded machines. Its certificates took 237 to 546 ms. |
| The turn could go back. | Collectors date certificates by their own clocks. Two aggregators then both sent bundles for 300 ms. |
| A handover multiplied every member's log. | The first bundles repeat certified batches, so each head was logged and replicated in full. In the simulator, that second had 144 to 210 MB of log instead of 73. |
| In a burst, the interval grew too late and then too far. | It stayed at 100 ms for a second, until the aggregator's packets had queued, and then reached 400 ms. |

## Which members should aggregate

| Predictor, over the seconds before a turn | Result, over 38 turns |
|---|---|
| The member's own commit time, or its time from notice to share | Useless. A slow sibling lengthens both, and does not slow an aggregator. |
| Its presence in the latest certificates | Built for collectors, and dropped unmeasured. It hardly varies outside one site, and a Byzantine aggregator decides it. |
| The idle CPU time of its machine (chosen) | Of six turns below 30%, five were bad. Four other bad turns had no warning, one of them because of its collectors. |

A member reports its own idle time, so a lie can only relieve the liar. If all machines are busy, every third member still takes the turns, and two thirds remain as relays.
Moving a member's leader off a slow machine was not built: stolen time moves between machines within a minute, and each move stalls the target for about a second.

## Variants, alone

Each row is about 20 s or 45 s of one run, in slices. The noise of a p99 is about 50 ms.

| Run | Variant | p50 | p90 | Median p99 of a bundle |
|---|---|---|---|---|
| 1 | The earlier defaults | 282 | 348 | 427 |
| 1 | A margin fixed at 15 ms; at 25 ms | 253; 260 | 311; 315 | 406; 383 |
| 1 | A second batch 8 ms before the tick, after one at 30 ms | 255 | 311 | 383 |
| 1 | Shards to far sites first | 280 | 341 | 419 |
| 1 | That, with three relay groups instead of six | 275 | 330 | 396 |
| 1 | That, with one more eager parity shard instead | 282 | 357 | 426 |
| 2 | Three groups, and a margin of 22 ms | 264 | 355 | 399 |
| 2 | The same with an interval of 80 ms | 245 | 298 | 391 |
| 2 | Three groups, and a second batch for payers with three payments waiting | 259 | 327 | 395 |

The second batch, the order of shards and more parity gained too little. Replaying the traced signing times through 23 rules for the margin gave a flat optimum: they differ by 10 ms in
the median and less in the tail. What matters is that a stall of the aggregator does not count.

One burst at a fixed 160 ms with three groups had a p99 of 544 ms. The defaults gave 1,521 ms, and 1,065 ms without resignations. So the interval now follows the bundle's size, in one step,
because each change costs the payers their phase.
