# Speed on one machine

The goal is a p99 of 500 ms on 16 cores at 6,000 payments/s, and 100,000 payments/s under 2 s. Current figures, the machine and the
profile are in [docs/performance.md](one-machine-figures.md). All runs have 300 members as 750 processes and uneven traffic, unless
stated. Each series ran on a fresh VM of one type. Their hosts are shared, so compare figures only within a table.

## Baseline against new

[`6442435`](baseline.md) and `4254ea7` ran alternately. Each got a fresh network, 20 s at 6,000/s and then 8 s at 60,000/s. The host
was contended, most at first: the vCPUs waited 621 s for it in 284 s. Minutes later, `4254ea7` had a p99 of 455 ms over 60 s.

| Run | 6,000/s: p50 / p99 / max, ms | Cores | 60,000/s: p50 / p99 / max, ms | Cores |
|---|---|---|---|---|
| Baseline 1 | 1,064 / 2,500 / 3,376 | 18.5 | 2,768 / 5,278 / 5,994 | 19.4 |
| New 1 | 435 / 867 / 1,078 | 18.7 | 994 / 1,750 / 2,181 | 20.3 |
| Baseline 2 | 688 / 1,386 / 2,413 | 20.7 | 1,306 / 2,284 / 3,057 | 21.8 |
| New 2 | 358 / 743 / 938 | 20.5 | 692 / 1,202 / 1,437 | 20.8 |
| Baseline 3 | 470 / 953 / 1,283 | 20.6 | 1,626 / 3,082 / 4,360 | 21.6 |
| New 3 | 345 / 554 / 691 | 21.0 | 666 / 941 / 1,118 | 22.1 |

The ranges do not overlap, but the baseline always ran first while the contention fell, which flatters the ratio.

## The first round: baseline against `ecdf7f8`

The same runs, on a quiet host.

| Run | 6,000/s: p50 / p99 / max, ms | Cores | 60,000/s: p50 / p99 / max, ms | Cores |
|---|---|---|---|---|
| Baseline 1 | 441 / 763 / 1,057 | 21.4 | 1,122 / 2,318 / 2,890 | 22.7 |
| New 1 | 297 / 423 / 578 | 22.2 | 665 / 1,137 / 1,492 | 24.0 |
| Baseline 2 | 367 / 617 / 998 | 22.3 | 881 / 1,612 / 2,142 | 23.8 |
| New 2 | 293 / 421 / 902 | 22.8 | 518 / 780 / 1,116 | 23.8 |
| Baseline 3 | 371 / 661 / 908 | 22.3 | 836 / 1,345 / 1,693 | 23.1 |
| New 3 | 301 / 583 / 871 | 22.7 | 571 / 904 / 1,118 | 23.8 |

The median p99 fell by 36% at 6,000/s and by 44% at 60,000/s, and the ranges do not overlap. Cores did not fall, because the next
bundle starts when the last one is done: saved CPU time becomes a shorter cycle. The median node grew from 17 to 22 MB.

## Each change

Two passes, the second in reverse order: a fresh network, 2 s of unmeasured load, then 8 s at 6,000/s.

| Commit | Change | p50, ms | p99, ms | Written, MB/s | Median node, MB |
|---|---|---|---|---|---|
| `5d8686c` | Before | 405, 432 | 673, 665 | 443, 432 | 18 |
| `d3076a2` | Keys decoded once | 324, 416 | 478, 879 | 509, 444 | 18 |
| `e687db2` | mimalloc | 334, 382 | 588, 975 | 507, 464 | 32-33 |
| `1ab11e0` | `fallocate` instead of zeros | 373, 341 | 669, 620 | **297, 312** | 32-33 |
| `b946182` | Compact locks | 331, 337 | 558, 605 | **217, 222** | 30 |
| `08d32eb` | Pacing by the cycle (`e1efc90`), and packed rows | 324, 438 | 484, 893 | 206, 197 | 31-33 |
| `7d6d25b` | No huge pages | 377, 370 | 639, 670 | 193, 205 | **20** |
| `d753181` | Late batches go to the busy aggregator | 333, 307 | **486, 452** | 196, 208 | 19 |

The gains in bytes and memory are clear. For most changes the gain in latency is smaller than the spread between two runs, so
**this series does not resolve it**; mimalloc in particular shows none. `e1efc90` did not build in this series, and is not separated.

The aggregator's changes were switched at run time within one network, in two rounds of 6 s:

| Variant | p50, ms | p99, ms | Cores |
|---|---|---|---|
| Before | 383, 335 | 555, 499 | 20.2, 20.4 |
| Submissions verified as a batch, shares added as they arrive (`fa2a57c`) | 353, 336 | 551, 513 | 20.4, 21.0 |
| Also a pause of 1/24 round after the last arrival, instead of 1/8 | 326, 300 | 570, 440 | 21.7, 22.2 |

The first is within the noise. `533e107` scales the pause with the number of missing batches instead of fixing it, because distant
payers arrive in separate groups and a payer that misses a bundle loses a whole cycle.

## Single runs that guided the work

| Build | 6,000/s | Higher rates |
|---|---|---|
| Baseline | p50 559-753, p99 1,181-1,330 ms; 23-24 cores; 27,000 writes/s, 694 MB/s. A second aggregator served two payers and doubled the syncs. | 60,000/s: p99 2,303 ms |
| Decoded keys, mimalloc, `fallocate`, compact locks, pacing | p50 341-389, p99 512-875 ms; 20-21.5 cores; 218 MB/s. Huge pages raised the median node from 16 to 31 MB. | 60,000/s: p99 1,471 ms. 100,000/s overloaded (p99 6,028-6,913 ms), with LEB128 decoding at 20% of the CPU. |
| Packed rows, no huge pages, forwarding | p50 316, p99 508 ms; 21.4 cores; 20 MB. Of 32 cores: Ed25519 21%, BLS 10%, kernel 13%, SHA-256 3%, idle 30%. | 100,000/s for 20 s: p50 920, p99 2,932 ms. The first 8 s were slow; the rest ran in steady 420 ms cycles. |

These suggested a larger gain than the alternating runs show: the baseline is much worse when a second aggregator appears.

## Why a quarter of the machine is idle

We sampled the run queue and the disk's queue every 2 ms, and averaged by position in the cycle. For most of a cycle 100 to 280
threads are runnable. For the last 30 ms before a bundle, 3 to 8 were: everybody waited for the aggregator, which led to the two
changes above.

| Guess | Experiment | p50, ms | Outcome |
|---|---|---|---|
| The syncs are the limit | A throwaway build without `fdatasync`; also without writes | 263; 269, against 300-326 | Wrong: no disk at all gains about 15% |
| Wake-ups preempt the sender of a broadcast | `chrt --batch 0` on all nodes | 304, 310, 306, against 326, 300, 333 | Small. Left to the user: it matters only when nodes share cores |
| Run queues are uneven | Each node pinned to 4 cores | 279, against 329-337, on 24.4 cores | Right, but not adopted: it tunes the benchmark, not the product |
| | Each node pinned to 1 core | 284, with a p99 of 2,017 | Much worse tail |
| Fewer bundles meet the core goal | At least 240 ms between bundles | 401, with a p99 of 594, on 18.9 cores | Misses both parts of the goal |

## Payers that split between aggregators

A slow start, a site's return or skewed clocks left several aggregators busy for tens of seconds, with a p99 of 2 to 4 s. The turn came
from each member's own clock, a penalty lasted 30 s, and a certificate for two stragglers reset everybody's cadence.

| Option | Outcome |
|---|---|
| Follow whoever certified the largest recent bundle | Rejected on paper: 99 cheaters can fill bundles with their own batches and keep the role |
| The median of the peers' clocks | Rejected on paper: members with different links get different medians, and cheaters shift it |
| **The ledger's clock, extrapolated from the latest blocks** | Chosen (`06b6b9d`). It needs no message, and no member can influence it |
| **Penalties end with the turn, and a certificate lifts one twice per turn** | Chosen. A selective aggregator costs a payer at most three such penalties in its turn |

Two simulator scenarios, with skewed clocks and with half the payers timed out, show aggregators alternating before the change and one
at a time after it. Ignoring an aggregator's time when it is within 1 s was wrong: two aggregators on either side of a turn's boundary
handed the role back and forth. A slightly later time is now adopted, and a slightly earlier one is not.

## Pausing 99 members

The relay tree was the cause. After the pause, four rounds took 390 to 490 ms (p99 1,011 ms); with direct sends none did (722 ms). The
[erasure-coded shards](many-machines.md) that replaced the tree gave 485 and 571 ms. The trace also showed bundles alternating between
188 and 136 batches, because the aggregator waited for a wave as large as the one after a long cycle. It now expects the lesser of two.

## Where to pause

Payers can wait before they seal (`86d7b79`), or the aggregator can wait before it bundles. The first counts once in a payment's
latency and the second twice, so we expected the first to win. Two passes in opposite order, 10 s each on a fresh network:

| Variant | Cycle, ms | p50, ms | p99, ms | Cores |
|---|---|---|---|---|
| Back to back | 191, 167 | 330, 284 | 598, 473 | 22.8, 23.1 |
| Aggregator waits, 210 ms | 210, 207 | 337, 347 | 478, 642 | 20.4, 20.1 |
| Payers wait, 1.1 ms per batch | 246, 241 | 340, 335 | 574, 634 | 20.3, 20.2 |
| Aggregator waits, 270 ms | 267, 268 | 415, 418 | 588, 595 | 16.9, 17.3 |
| Payers wait, 1.4 ms per batch | 345, 346 | 397, 409 | 628, 608 | 16.3, 16.2 |

At equal cores it is a tie: the separate sync for sealing costs what the schedule saves. The payers' pause also let a cheater postpone
every wave (`2d31b81`). `094f8e6` removed it and kept an interval of 200 ms. Neither reaches 500 ms on 16 cores.

## CPU time per cycle, second round

| Change | Result |
|---|---|
| Direct sends in a devnet on one machine, instead of shards | p99 at 100,000/s: 1,453 and 1,812 ms against 7,246 and 8,427 (mimalloc; glibc). At 6,000/s: 494 ms on 20.0 cores against 573 on 21.6. It is a setting for this deployment, not faster code |
| Row masks computed once per pass (`f5f62cc`) | `PaymentList::get` took 1.6 cores at 100,000/s. With the next two changes, protocol code fell from 6.5 to 4.4-5.2 cores |
| No feed scan while waiting for certificates (`c2e3b6f`) | The scan took 0.5 cores at 100,000/s, and left the profile's top 25 |
| Heads shared by the leader's two states (`f7b55e1`) | Not resolved: protocol code at 6,000/s took 3.4 cores before all three, and 2.7-3.2 after |
| glibc instead of mimalloc | 4 MB less per node, and equal at 6,000/s within the noise. At 100,000/s its p99 was 1,812 ms against 1,453 and 1,483, and it took 20% of the busiest thread. mimalloc stays, on that thin evidence |
| Fat LTO, one codegen unit, no overflow checks in dependencies | No change in the profile, and a much slower build. Dropped |

The first Byzantine runs had a p50 of 1.0 to 1.5 s because of the test tool: silent members spun on a deadline in the past, and 99 of
them took 23 cores. After the fix (`4254ea7`) it was 0.26 s with silent members, and 0.73 s with all attacks.
On `d63564a` it is [0.58 to 0.61 s](../../docs/byzantine.md#measured-finality) with all attacks.

## 1,000 members

Such a devnet had never become ready on the busy development machine. On an idle one, with one node per member, it takes 55 s of
all 32 cores and 52 GB: 500,000 TLS links, and a lock query between every pair of members with one entry per member. Two thirds of
that time is in the kernel, led by clearing new pages. Handshakes expire after 10 s, so a busy machine probably discards and repeats
them; that was not confirmed. A timeout of 60 s did not help on the idle machine (65 s), and was dropped. The default of 2,500 nodes
was not tried.

## Not built

- **MAC vectors, or lazy verification, instead of checking each payer's signature at each endorser.** A cheater could get two headers
  certified, or escape slashing.
- **Pipelined batches.** They halve the cycle but double the bundles, and one machine is CPU-bound.
- **Standby endorsers.** A quarter of the members would skip the signature checks unless the certificate is late. It could save about
  2 cores, but the certificate would have to cover the payers' signatures, and the quorum would have almost no slack.
- **Precomputed tables for the payers' keys.** By counting, 61 point additions per signature instead of 82, but 3 MB per leader that
  is cold in the cache at every bundle. **One Miller loop for both pairings** would save about 0.2 cores.
- **Sending the x coordinate of each signature's R.** Its square root is 29% of the Ed25519 time, about 2 cores, at 32 bytes per batch.
  It needs a way to build a curve point from coordinates.

## `4254ea7` against `203c26d`

The published p99 of 455 ms came from one run of `4254ea7`. Three runs of `203c26d` gave 582 to 628 ms with little steal time, so the two
builds ran alternately: a fresh network, 20 s at 6,000/s and then 15 s at 100,000/s. Steal time stayed under 0.1 cores.

| Run | 6,000/s: p50 / p99, ms | Cores | 100,000/s: p50 / p99, ms | Cores |
|---|---|---|---|---|
| Old 1 | 331 / 483 | 21.6 | 1,127 / 3,224 | 23.8 |
| New 1 | 325 / 585 | 20.9 | 996 / 2,299 | 22.6 |
| Old 2 | 332 / 891 | 20.3 | 689 / 1,239 | 23.3 |
| New 2 | 324 / 561 | 20.7 | 781 / 1,214 | 22.5 |
| Old 3 | 333 / 817 | 20.0 | 699 / 1,426 | 23.4 |
| New 3 | 323 / 578 | 20.9 | 913 / 2,616 | 22.9 |

The ranges of the p99 overlap at both rates, so these runs show neither a regression nor a gain. They do show that we were wrong to blame
the misses at 100,000/s on a contended host alone: both builds miss on a quiet one.

## Open problems

- **100,000/s missed 2 s in eight of eleven runs.** On a fresh network `203c26d` had 3.4 to 7.8 s, which looked like a regression. Alternating
  runs on fresh networks then gave 6,134, 1,775 and 1,912 ms for `0268746`, and 1,464, 2,000 and 3,908 ms for `34314b0`, the last with 2.7
  cores of steal time. Both builds sometimes fall behind at this rate, and three runs do not tell them apart.
- **Single slow cycles decide the p99,** even over 60 s: the p90 is 425 ms, and the 10 s windows have a p99 of 450 to 785 ms. In earlier
  traces the first full bundle could take 400 ms, and now and then a wave stayed incomplete for 200 ms. We did not find out why.
- **With all attacks, one of three runs missed 2 s,** at 2,419 ms on `d63564a`. No cheater served a whole turn in those runs.
- **1,000 nodes got slower:** 933 and 1,349 ms, against 789 ms in the first round. Their interval is now up to 267 ms; that cause is
  a guess.

[The size of the history](history-size.md) and [the soak test](soak.md) have their own entries.
