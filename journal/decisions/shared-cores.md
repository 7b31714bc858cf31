# Members that share cores

## The problem

On one machine with 32 cores, the pipelined protocol was slower than 70bcbd7, and 1,000 nodes and 60,000 payments/s missed 2 s. The profile was [flat](../measurements/node-costs.md).
A count of the messages was not: each leader got 19 link reports, 24 acknowledgements of its own, 9 clock messages and 4 collectors' certificates per second, for 2 bundles.

**Pings counted the wait for a core as distance.** Members on one machine seemed to be far apart. So they left waves for ticks, named collectors, and swept and reported their links whenever the load changed.

## Method

Each series ran on a fresh virtual machine with 32 vCPUs of an AMD EPYC without AVX-512, built without LTO, for 6 to 20 s per load. **Every cell is one run, and the machines differ by up to a factor of two**, so
only figures in one row compare. Two effects are as large as most changes:

- The first network on a fresh machine is about a fifth slower, probably because the host backs each page at its first use. `clear_page_erms` then had 4 to 9% of the samples.
- `perf record -a` together with `scripts/node_costs.py` lengthened a cycle from about 280 to 380 ms.

A timeline of the bundles, with each one's aggregator, size and round, found more than any profile.

## What changed

| Change | Evidence |
|---|---|
| A round trip excludes the time for which the ping and its answer waited in their sockets, by `TCP_INFO`. No bandwidth test runs during waves. | Link reports per leader fell from 19 to about 1 per second, and no collectors were named. On another machine than the baseline's, the p99 was 939 instead of 1,229 ms with a dominant payer, and 3.0 instead of 5.6 s with 1,000 nodes. |
| Recent batches keep no totals, a step's status scans nothing, and clocks are queried once per second | Together, a leader took 19.6 instead of 21.9 ms per bundle, with 38 instead of 44 thread switches. The machines differed. |
| Payers that missed a bundle do not count as the next wave | Before, halves of 190 payers alternated. That pattern no longer appeared. |
| One batch and one bundle in flight until the first wave | Before, loads began with bundles of up to 834 batches and a cycle of 1.65 s. Afterwards no bundle had more batches than payers. |
| A certificate fixes the turn for a whole cycle, and the members' clocks can overrule a late block | Before, 28 to 113 payers used the next aggregator for four cycles. Late blocks are the presumed cause; it was not traced. |
| The next aggregator waits for its certificate, and late batches move to it | Before, a turn cost a bundle of 76 batches, one of a single batch, and an extra cycle. Afterwards none of 9 turns had such a bundle. |
| One allocation per node of the totals; a payee takes its row's path from the roots of subtrees; served bundles keep no totals | Not measured apart. The path still takes 0.7% of the time at 60,000/s. |
| The client parses events without copies, and the benchmark fetches a page while it parses the previous one | See below |

## Who sends the bundle

A quarter of the cores were idle. Two thirds of the members had a bundle only after two thirds of its round, because one thread sends 50 MB while its recipients preempt it. The cells are the median cycle in ms, in one series.

| 750 nodes | 6,000/s | 60,000/s |
|---|---|---|
| Direct copies, as the first network and as the last | 388, 316 | 1,007, 826 |
| Writes of 512 KiB, and no `TCP_NOTSENT_LOWAT` | 314 | 818 |
| Also the compact form, as one shard | 305 | 762 |
| Also `SCHED_BATCH` | 234 | 516 |
| Relays, whose reserves wait 250 ms | 312 | 748 |

In another series `SCHED_BATCH` alone shortened the cycle from about 280 to 240 ms, and from 1,000 to 850 ms. In a series with much steal time it showed no gain at 60,000/s. A devnet now uses it from 200 nodes on one
machine. **It is a setting of that deployment and not faster code**, and would probably help 70bcbd7 too. It was not tried on two-core machines.

With it, relays had a p99 of 1,469 ms with 1,000 nodes and 2,162 ms at 60,000/s (4,469 ms as the first network). Compact copies had 1,380 ms, and 2,990 and 3,437 ms. Relays need no further way to send a bundle,
so a devnet on one machine now uses them above 40 MB. The compact copies were a throwaway patch.

The benchmark now has 16 threads instead of 4 on such a machine, because their wait for a core counts as finality. At 60,000/s the p50 was 1.8 cycles in three runs with 16 threads, and 1.7 to 2.4 with 4, on several machines.
That too is part of any comparison with 70bcbd7.

## The busiest payer

In a profile of the busiest member and the benchmark, the clients took three times as long as that member's leader. `#[serde(flatten)]` copied each event three times, and a UUID was formatted to check it.
The reader of that member's feed then fell behind. These runs have UUIDs, last 12 s, and alternate 8d97af04 with all changes above. The cells are p50 / p99 in ms.

| Network | Before | After |
|---|---|---|
| 24 members, dominant payer, 60,000/s | 207 / 856 | 49 / 82 |
| The same, 120,000/s | 351 / 5,476 | 73 / 183 |
| 60 members, uneven, 200,000/s | 1,681 / 10,289 | 261 / 3,518 |

In the last run only the payments **to** the busiest member were late: its own had a p99 of 1,042 ms, and those among the others 496 ms. So one reader of one feed is still the first limit.

## What remains

These are shares of the busy time, from call stacks.

| | 1,000 nodes | 60,000/s |
|---|---|---|
| Ed25519 | 16% | 7% |
| Deriving headers from rows, in leaders | 6% | 13% |
| Applying the log, mostly in followers | 10% | 10% |
| Links and polling | 18% | 16% |
| API threads; the benchmark | 6%; 4% | 8%; 8% |
| Log thread | 6% | 7% |

Four to eight cores stay idle throughout a cycle, although hundreds of threads can run. Pinning would [recover some](../measurements/one-machine-speed.md#why-a-quarter-of-the-machine-is-idle), but only tunes the benchmark.

## Options that lost on paper

| Option | Why not |
|---|---|
| The kernel's smoothed round trip instead of pings | Behind a TCP proxy it covers only the way to the proxy. It is now only the lower bound for a peer that overstates its wait. |
| Treating loopback addresses as near | It would not help busy machines in a real network. |
| Tables of multiples of the payers' keys | By counting, 47 instead of 59 point additions per signature, from 4 MB that are never in the cache. |
