# Finality of the pipelined data plane on many machines

## The question

In the simulator, bundles on a timer with a window of 16 headers take 300 members from 361 / 505 ms (p50 / p99) to 217 / 309 ms. The simulator has no TCP, no TLS and no
real disks, and one machine cannot run 750 nodes at a 100 ms interval. Does the gain hold on 100 two-core machines with 80 ms round trips, against 70bcbd7 on the same
machines? And what does the worst 10-second window cost when three machines vanish, when one site is far and thin, and in bursts?

## The answer

**The gain does not hold on these machines, and pipelining as first built doubled the p99.** [A later trace](payment-trace.md) found why. It was then off by default, and the default build is about as fast as 70bcbd7.
The diagnosis took the time of the other three questions, which remain unmeasured.

300 members ran as 750 nodes on 100 two-core machines, in three sites with 80 ms round trips and an MTU of 1,500. Blocks took 30 s. Three four-core load machines
without added delay offered 6,000 uneven payments/s, with `--no-settle`. Every completed run saved every payment, with no violation. Two runs are missing, because the script
stopped their load workers early. Processors differ by up to a factor of 2, and the hosts drifted: 70bcbd7 itself went from 434 / 1,011 ms to 533 / 1,300 within half an hour.

### The default settings against 70bcbd7

The runs alternated. Each lasted 60 s, from a few seconds after a fresh start. The new build is "Pipeline only on request, and retry later while an aggregator is busy", without link-time optimization.

| Build | p50, ms | p99, ms | Worst 10 s window's p99, ms | Worst payer's p99, ms |
|---|---|---|---|---|
| New | 476, 496, 442 | 1,415, 1,432, 986 | 1,754, 1,699, 1,134 | 2,280, 6,454, 1,568 |
| 70bcbd7 | 533, 476, 500 | 1,300, 1,344, 1,177 | 1,481, 1,986, 1,456 | 1,964, 2,091, 1,678 |

### What was tried

Each row is one run of 20 to 60 s, so only large differences mean anything. All but the first two had debug logs. From the fourth row on, builds had no link-time optimization, and their settings came from a temporary environment variable.
"Later retries" triples the timeout for backup slots and doubles that for the primary, while certificates of many payers arrive.

| Window | Pace | Relays | Later retries | p50 | p99 |
|---|---|---|---|---|---|
| 16 | Timer (97e833ca) | Fixed | No | 389 | 2,107 |
| 16 | The same at 1,000 payments/s | Fixed | No | 397 | 893 |
| 16 | The same at 6,000, with debug logs | Fixed | No | 437 | 3,664 |
| 16 | Timer, and waves above three round trips | Rotating | No | 744 | 4,922 |
| 16 | The same with a shorter interval under load | Rotating | Both timeouts doubled | 902 | 4,254 |
| 5 | Timer | Fixed | Yes | 502 | 1,961 |
| 4 | Timer of 150 ms | Fixed | Yes | 513 | 3,183 |
| 4 | Timer of 150 ms | Rotating | Yes | 438 | 1,245 |
| 16 | Waves | Rotating | Yes | 436 | 2,690 |
| 16 | Waves | Fixed | Yes | 425 | 1,399 |
| 2 | Waves | Rotating | Yes | 513 | 1,454 |
| 1 | Waves | Fixed | Yes | 462 | 1,071 |

## The causes

1. **Retries fed themselves.** When the turn came to a slow machine, rounds took 250 to 450 ms. Within a second, 155 payers timed out and began to use backup slots. The network then
   certified 20 to 30 small bundles per second for 10 s, each at the full cost for every member. With later retries, no run's log showed that again.
2. **The slowest machines fell behind.** With the storm gone and steady rounds, the p99 was still up to 3 s. The median machine was 53% busy with the timer, and the busiest 87%. One machine has about 1% of the payments,
   so it decides the p99. That this is the cause is inferred from those loads, and no payment was traced. With a window of one, a slow payer builds fewer batches.
3. **A round took 130 to 240 ms with the timer, and about 125 ms in waves.** Distance explains 80. The interval follows the rest, so it settled at 135 to 200 ms, and the p50 could not reach the simulator's.

A profile of one ordinary machine was flat: no function of the node had more than 1.2% of its time, and the tunnel had a fifth of its busy time. Shards were 95% of the bytes among members,
about 100 MB/s in all. Format 3 [costs a bystander more](../decisions/rows-and-receipts.md) per bundle than format 2.

**Wrong guesses.** Rotating relays did not lengthen the rounds: runs with fixed relays were no better. A smaller window alone was no cure either.

## The cost of the default

With a window of one and later retries, a crashed aggregator costs the worst payer 1,163 ms in the simulator. With pipelining it costs under a second, and that test keeps its limit.
The table of attacks in the manual was measured with pipelining and the earlier timeouts.

## What is left

- Lower the cost of a bundle for bystanders and followers, and the bytes of its shards. Pipelining pays only once the slowest machine has time to spare.
- Keep slow machines from taking turns as aggregator, by their measured rounds.
- Give the simulator machines of unequal speed. Its cost model has equal ones, which is why it predicted a gain.
