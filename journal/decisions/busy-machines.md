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

## With the changes

The same cluster, an hour later. These builds still had two bugs, which the trace found. Rows counted at their size in memory and repeated batches counted again, so after some handovers
the interval stayed at 160 ms for a whole turn. And new leaders learned of resignations late, and then used another aggregator than the rest for a turn.
The fixes were checked only by replaying the traced bundles, whose sizes stay below 29 KB outside bursts, and in the simulator.

| Run | p50 | p99 | Median 10 s window's p99 | Remark |
|---|---|---|---|---|
| Before, 60 s | 261 | 654 | 503 | |
| Three variants alternating, 150 s | 250 | 435 | 406 | |
| Its slices with the defaults | 250 | 405 | | The median p99 of a bundle was 375 ms. |
| Its slices in which busy members still relay | 253 | 454 | | 402 ms |
| Its slices at 80 ms | 246 | 448 | | 366 ms |
| A limit of 48% for all roles, at 100 and 80 ms, 130 s | 250 | 703 | 516 | The busiest payee and the eighth payer lost 40 to 100% of their machines' time, and one of them aggregated for 3 s. |
| Bursts, 60 s | 326 | 1,477 | | The three bursts had 878, 668 and 1,772 ms, and no resignation. |
| Far and thin, 45 s | 376 | 667 | 611 | With a limit of 48%, and 22.5 Mbit/s per machine and pair of seven subsites |
| One aggregator killed, 35 s | 269 | 498 | | Its window had 529 ms. |

The interval stays at 100 ms. At 80 ms the median gains 5 to 20 ms, but every machine does a fifth more work, and the tail is the machines that have no time for it.
The limit for declining is 40%, because three of the remaining resignations came from the machines of the busiest payers and payees. The one for relays is 48%, to include those machines always.

In the simulator, with both fixes and 300 members, single runs of 10 to 14 s gave 219 / 297 ms on three equal sites, 245 / 389 with a burst, 244 / 398 on five unequal sites, and 241 / 652 with crashing aggregators.
The second with a handover had 75 MB of log, against 73 in the others.

## What is left

- **Members on starved machines.** In the run of 150 s, 21% of the payments had a payer or payee whose machine lost over 20% of its time, and they were 71% of those above 400 ms.
  The others had 244 / 361 ms at an interval of 100 ms. One such machine under the busiest payee decides a run.
- **The busiest members in a burst.** The rounds now stay at 130 to 165 ms. The tail is the payer and the payee that each handle 10,000 payments/s on a shared two-core machine.
- **The median** is three one-way trips (107 ms on average), half an interval, the margin (20 ms), and about 65 ms of syncs, signatures, relaying and HTTP. 200 ms needs an interval of about 40 ms.
