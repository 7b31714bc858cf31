# Moving work off a starved node

## The problem

On 100 two-core machines, one host lost 60% of its time to steal, and kept its three leaders. They waited 1,248 ms per second for a core, against 274 on the median machine, and one of their payees had a p50 of 6 s.
`Fitness` had no measure of CPU time. The [rules](../../internals/replication.md#lack-of-cpu-time) add one.

## What to measure

| Measure | Verdict |
|---|---|
| The protocol thread's late steps, or its wait in `schedstat` | A leader has five times a follower's work, so each handover would reverse the comparison. Rejected on paper. |
| The lateness of a thread that only sleeps | It sees stalls, steal and quotas on any system. But Linux 7.3 woke it after 0.6 ms on a core with 4 busy loops, and after 4 ms with 12. Kept, but not alone. |
| The idle time of the node's cores, plus its own CPU time | The sum does not change when the node starts to lead, so a leader that saturates its machine by itself stays. Chosen as the second measure. |

The limit of 0.3 cores comes from the per-second samples of that run. A leader used 0.15 cores. Six machines had at most 0.15 idle cores for three samples in a row, and 13 had at most 0.25.
At any moment, 70% of the machines had had half an idle core for five samples.

## A wrong guess

The first version compared only the two delays, because a sleeping thread's delay should not depend on its node's role. With 18 nodes and bursts of up to 100 busy loops on one core, it made 21 changes of leader in a minute, against none before.
Probably the scheduler's groups cause that: each node had its own session, and a leader's group has used its share. The better node must now have idle cores, or short delays in absolute terms.
The same run then had no handover, and one pair's leader excluded its follower once, at 100 busy loops per core.

## Results

Seven members ran in three sites 80 ms apart on one machine, at 400 payments/s. Each figure is one run, for a trio and a pair.

| Fault of both leaders | p99 before, ms | In the first 6 s | In the last 12 s |
|---|---|---|---|
| They share a core with 40 busy loops | 2,622 to 5,431 throughout | 2,848; 3,329 | 300 to 445 |
| They are stopped for 400 of every 800 ms | 644 to 788 throughout | 951; 894 | 347 to 434 |

These runs had the first version. With the final one, the 40 busy loops gave 6,404 and 4,702 ms at first and 351 to 479 ms at the end, and the shared core had no change of leader. The handover takes 3 to 8 s, so a sudden starvation still exceeds 2 s meanwhile.

## On 100 machines

The available CPU time predicted a leader's wait well, and the timer did not: its mean lateness was at most 3.1 ms. At 6,000 payments/s:

| Available cores | 0.3 to 0.4 | 0.4 to 0.5 | 0.5 to 0.6 | 0.6 to 0.7 | 0.8 to 0.9 |
|---|---|---|---|---|---|
| A leader's median wait, ms per second | 720 | 614 | 510 | 427 | 320 |

The rule then required three samples of at most 0.3 cores, and 0.5 cores more in each of the sibling's five. It was too strict: at 20,000 payments/s, a machine with 8% idle time and five leaders lost them late or not at all.
The next version (336868f7) compared means, added a limit of 0.4 cores for five samples, and chose the sibling with the most CPU time. It was too loose. All leaders of one machine after another handed over,
probably where the aggregator ran, and a busy payee's new leader needed up to 5 s to fetch the receipts that it had missed. A trial build then took the limits from the environment. Each value is one run of 20 s on 100 machines:

| Limit | p99 at 20,000/s, ms | At 60,000/s | At 100,000/s | Handovers at 20,000/s |
|---|---|---|---|---|
| 0.3 cores for 3 s, or 0.4 for 5 s | 2,412, 895 | 4,267, 1,081 | 15,686, 3,442 | 6, 9 |
| 0.3 cores for 5 s | 768 | 1,034 | 4,603 | |
| 0.22 cores for 5 s | 610 | 1,009 | 21,688 | 2 |
| None | 574 | 1,229 | 7,149 | 0 |

These machines were healthier than those of the first runs, so they show the cost of handovers and hardly their gain. The rule is now 0.2 cores for 3 s, or 0.3 for 5 s, which [the final runs](../measurements/where-the-time-goes.md) used. It is a compromise: the two machines that caused the long tails of the earlier runs had about 0.2 and 0.3.
The test of a varying idle time now uses values below that limit, and the test of a small lack of CPU time has the values above it.

## Costs

Each node has a thread that wakes 21 times a second, reads `/proc/stat` once a second, and sends one message per second to each sibling. Each handover costs its firm a catch-up.
A pair whose follower keeps stalling is on one disk for as long as that lasts, and for up to 32 s more. If every machine of a firm lacks idle time, only repeated stalls move its leader.
