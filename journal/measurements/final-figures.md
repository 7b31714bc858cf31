# The final runs of version 8

**The question for many machines:** do the separately measured changes to aggregation, repair and failover hold together, and do the new logs and the mirror survive real power loss?
The build was 813a172d without link-time optimization, and [the performance page](../../docs/performance.md) has the results. These are the details behind them.

## Uniform

| Order | Release | p99 of each 10 s window, ms | Slowest payment, ms |
|---|---|---|---|
| 1 | New | 512, 374, 1,243, 3,094, 1,406, 515 | 12,293 |
| 2 | 70bcbd7 | 914, 914, 805, 838, 772, 850 | 1,808 |
| 3 | New | 842, 615, 559, 742, 748, 614 | 2,452 |
| 4 | 70bcbd7 | 842, 788, 737, 802, 822, 865 | 1,890 |
| 5 | New | 3,194, 872, 362, 358, 361, 386 | 6,261 |
| 6 | 70bcbd7 | 735, 771, 930, 954, 776, 807 | 2,768 |

The load began 10 to 15 s after readiness. The median fell by 30 ms against 559c3074, which had 276 to 280 ms. But that build's worst windows were 586 to 744 ms, on other machines.
The stalls were not traced, and their logs were not kept. In a later run without node faults, a quarter of the hosts logged more lines about leaders than their initial elections explain.
So unneeded changes of leader are the first thing to check. The second is the followers' passive links, which now open within 13 s of the start instead of five minutes.

## Power loss

At 15 s, 40 machines lost power, including the ledger's. At 38 s, 80 did, including the ledger's and the mirror's. A power loss dropped all unsynced writes, and the processes were started again a few seconds later.
The windows' p99 was 0.7, 13.7, 7.0, 23.6, 20.8, 10.9 and 1.3 s. All 420,000 payments were saved once, and every balance settled exactly.

## The double spend

With two or three nodes per honest member, the cheaters' process ran out of its 20,000 open files, probably through the followers' passive links, and the run gave no result. With one node each, and without load, it worked.
Before that run, half of the nodes did not answer the readiness check for 40 s. That is not explained.

## The hour

The build was 89c215bb, which precedes the last changes to repair, takeovers and two log records. Its short form was not repeated on the final code. The five-minute periods had a p99 of 2.2 to 3.9 s, with no trend.
The disks held 11.2 GB of histories, 4.5 GB of indexes and 9.0 GB of logs. A node had 74 MB at the median, and 239 MB at most. The three returning members endorsed after 2.3 to 3.7 s, and paid after 5.4 to 8.4 s.

## One machine

With both releases under `SCHED_BATCH`, one run of 15 s each gave these p99s for bc82abea and 70bcbd7: 1,080 and 868 ms with a dominant payer, 3,683 and 11,247 ms at 60,000/s, and 1,635 and 2,842 ms with 1,000 nodes.
In the alternating runs, the vCPUs waited 170, 473 and 829 s for the host with the new release, and 41, 2,903 and 652 s with the old.
