# Where a payment's time goes on many machines

## The question

On 100 two-core machines a payment takes about 470 / 1,200 ms (p50 / p99), and the simulator predicts 216 / 314 with pipelining. Which stages, on which machines,
make the difference? One machine cannot answer this, because it has no distance and its 750 nodes share 32 cores.

## Method

300 members ran as 750 nodes on 100 two-core machines, in three sites with 80 ms round trips and an MTU of 1,500, at 6,000 uneven payments/s with `--no-settle`.
A temporary patch logged each stage of one payment in eight, and of every bundle at every member. Clocks were compared by the fastest of 40 UDP round trips.
The builds had no link-time optimization, and settings that could change between runs. Five of those stages are now the metric `stage_duration_seconds`.

**Every row is one run of 20 to 60 s, on one of four clusters.** Cluster 3 had older processors. On each, about a tenth of the machines lost 20 to 50% of their time to the host.
Traffic crosses tunnels that take about 0.3 cores per machine. Every run listed saved every payment, with no violation. Runs with a changed setting followed each other without a restart.

## The stages

Times are in ms. "Before" is a window of 16 with the interval fixed at 100 ms, on cluster 1. "After" is the last default run, on cluster 4.

| Stage | Roofline, mean | Before: mean | Before: mean of the slowest 1% | After: mean | After: mean of the slowest 1% |
|---|---|---|---|---|---|
| Load generator and HTTP | 1 | 5 | 12 | 7 | 17 |
| Wait for the batch | 50 | 51 | 67 | 50 | 84 |
| Commit and sign | 3 | 7 | 14 | 6 | 18 |
| To the aggregator | 27 | 70 | 115 | 32 | 58 |
| Wait for the tick | 0 | 58 | 100 | 37 | 68 |
| To the payee, and decoding | 27 | 67 | 83 | 43 | 73 |
| Until the certificate arrives | 60 | 94 | 204 | 77 | 84 |
| Verify and apply | 2 | 5 | 18 | 5 | 17 |
| Commit | 3 | 9 | 21 | 8 | 27 |
| Event read by the client | 1 | 4 | 19 | 7 | 53 |
| p50 / p99 | 174 / 240 | 361 / 605 | | 268 / 452 | |

The roofline is computed for a 100 ms interval, a certificate 87 ms after the bundle, and no jitter. The wait for the tick is the payers' margin for jitter.

**Before, the aggregator's machine was the bottleneck.** It handled about 3,000 packets per tick, acknowledgements included. A submission from its own site took 30 to 40 ms,
and its certificate was 30 to 85 ms later than the first collector's. A sync took 1 to 2 ms at the median. Leaders were placed evenly: 96 machines had three.
But the two with four also had the second and third busiest payers, and appear in every tail.

**After, the tail is slow machines and the margin.** Threads wait in the run queue 1.4 to 4 times as long as they run, because all nodes of a machine get a bundle at once.

## The runs

[The design](../decisions/collector-groups.md) explains the changes.

| Cluster | Build and setting | p50 | p99 |
|---|---|---|---|
| 1 | Window of 1, the earlier default | 378 | 623 |
| 1 | Window of 16 | 406 | 1,952 |
| 1 | The same with the interval fixed at 100 ms | 361 | 605 |
| 1 | That with CUBIC; with the nodes at nice 10 | 322; 409 | 795; 696 |
| 2 | Fewer answers to payers and a lazy handover, fixed interval | 319 | 468 |
| 2 | Also a deputy and the first rule for resigning | 290 | 636 |
| 2 | That with CUBIC | 309 | 798 |
| 3 | Window of 1; the traced payments of a run whose load worker was stopped early | 401 | 802 |
| 3 | A deputy, no resigning | 972 | 6,015 |
| 3 | Collector groups, less parity and relayed notices | 1,232 | 3,424 |
| 3 | Also a delayed first slot | 371 | 1,119 |
| 3 | Also the interval fixed at 130 ms | 351 | 612 |
| 4 | Also no waves over distance: the defaults, for 25 and for 60 s | 280, 268 | 481, 452 |
| 4 | Without resigning, in a run that met no slow aggregator | 247 | 372 |
| 4 | A margin fixed at 25 ms | 258 | 400 |
| 4 | An interval of 125 ms, with a margin of 35; of 80 ms, with 25 | 278; 386 | 391; 913 |
| 4 | 70bcbd7 | 395 | 841 |
| 4 | The defaults, with bursts of ten times the rate; the first also changed the turn's length at its start | 416, 521 | 2,421, 1,976 |

The default runs' 10 s windows had a p99 of 376 to 594 ms. The two worst had a resignation. The defaults did not run on cluster 3.

**Wrong guesses.** That syncs or the load generator cause the tail. That BBR's pacing does: it limits idle far links to 3.4 Mbit/s, but CUBIC gave no clear gain.
That a shorter interval lowers finality on these machines: at 70 ms, and at 100 ms with 20 ms scheduler slices, an earlier build collapsed to a p99 above 10 s.

## What is left

- **Bursts.** The aggregator's shards grow tenfold, its rounds lengthen, and three aggregators resign in a row although the load is the cause. In the first run, payers then
  stayed split between two aggregators for 15 s. The likely cause, a penalty that was forgotten when the turn went back, is fixed but was not measured again.
- A slow aggregator costs about a second before it resigns.
- The margin follows the jitter of disturbed seconds for long, because a payer gets one sample per second. It adds 20 to 40 ms to the median.
- 750 nodes on 32 cores were not measured with these defaults.
