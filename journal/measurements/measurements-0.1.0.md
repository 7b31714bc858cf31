# The measurements of version 0.1.0

These are the builds, targets and verdicts behind the figures that the manual labels as measured on version 0.1.0. Every commit here precedes
that release. Pairs still failed over through the ledger, and relays were not chosen by distance.

## One machine

[Performance](one-machine-figures.md) has the machine and the commands. Unless stated, a run of that version is of commit `203c26d`.
The run with 1,000 members is of `9e77f70`. The three runs at 100,000/s with a p99 of 1,464, 2,000 and 3,908 ms are of `34314b0`.

Each of these six runs saved and settled all 360,000 payments. The last three are of the code that was released, and their steal is the mean over
the whole script.

| Commit | p50, ms | p99, ms | Worst 10 s window's p99, ms | Cores | Steal |
|---|---|---|---|---|---|
| `203c26d` | 334, 328, 335 | 582, 599, 628 | 657, 695, 785 | 21.3, 21.1, 21.4 | 0.0, 0.1, 0.4 |
| `34314b0` | **324, 407, 342** | **462, 871, 616** | 508, 972, 765 | 21.4, 19.7, 21.1 | 0.1, 1.4, 0.1 |

**The 2 s bound needs the cores.** On a machine whose host took 7 to 9 of the 32 vCPUs as steal time, six runs of 10 to 20 s at 6,000/s
had a p99 of 1.9 to 3.7 s, with an earlier build (two runs) and the last one (four) alike.

### Targets

Each figure is one run of 20 s with `--no-settle` and steal under one core, unless stated.

| Case | Must | Goal | Measured p99 | Verdict |
|---|---|---|---|---|
| 6,000/s | 2 s | 500 ms on 16 cores | The six runs above; 561, 578, 585 ms over 20 s; 21 cores | Goal missed on cores, and on latency in all runs but one |
| 1,000 nodes: `MEMBERS=400` | 2 s | 750 ms | 933 ms (steal 1.2), 1,349 ms | Goal missed |
| `--workload dominant-payer` | 2 s | as the first row | 705 ms (steal 1.4) | Goal missed |
| `--workload bursts` | 2 s | as the first row | 791 ms | Goal missed |
| `--workload chains`, `UP_ARGUMENTS='--deposit 50000'` | 2 s | as the first row | 639 ms | Goal missed |
| [Highest rate](one-machine-figures.md#highest-rate) with p99 under 2 s | 20,000/s | 100,000/s | Under 2 s in both runs at 60,000/s, two of three at 80,000/s, and three of eleven at 100,000/s | Goal missed |
| 20 members killed, the aggregators first | worst window 2 s | 1 s | worst window 690 ms | Goal met |
| 99 members paused | payments continue | 2 s | 495 ms | Goal met |
| 99 members [Byzantine](../../docs/byzantine.md), `--attacks silence`; commit `4254ea7` | promises hold | 2 s | 419 ms, over only two or three turns | Goal met |
| The same with [all attacks](../../docs/byzantine.md#measured-finality), 40 s; commit `d63564a` | promises hold | 2 s | 1,362, 1,480, 2,419 ms | Goal met in two of three runs |
| The [active node is killed](../../internals/recovery.md#timing-a-failover), of three | 2 s | 1 s | Pays again after 0.94, 1.06, 1.14 s | Goal met in one of three runs |
| The same, of two; commit `4254ea7` | 2 blocks | 1 block | Pays again after 31.0 s | Goal missed by 1 s |
| A member returns after an hour | 30 s; 5 min | 5 s; 1 min | Pays after 2.0-2.3 s. Feed complete after 48 s; the busiest payee's after 228 s | Goal met, except for the busiest payee's feed |
| One member alone settles an hour | 10 blocks | 1 block, 500 KB | 21.7 million payments in 426 KB, included 1 block after submission and 6 after the attack | Goal met from submission |
| Memory of a node | flat over an hour | 50 MB | Median 30 MB after 5 minutes and 35 MB after 60; largest 50 and 62 MB | Levels off as caches fill. Goal met by the median node, not the busiest |
| Disk for an hour | 40 GB | 15 GB | 36.9 GB with 23 members absent | Goal missed |

The last four rows are from [one hour at peak load](#one-hour), on commit `da0e3e9`. The rows with killed or paused members use
`--faults FILE`. Payments to or from a member that stays offline are not in their figures.

The counts of runs at the highest rates include the series of finality against load.

## One hour

On commit `da0e3e9`, with bundles as shards, [the run](one-hour.md) saved and settled all 23,130,000 payments on 22 cores, with a p50 of 351 ms, a p99 of 574 ms
and a maximum of 1,117 ms. Returning members paid after 2.0 to 2.3 s, and had their feeds after 48 s, or 228 s for the busiest payee.
Leaders with large histories used 55 to 57 MB, so the busiest nodes missed the goal of 50 MB. With what
the three returning members fetched, the hour took about 39.5 GB, so 40 GB holds it with little to spare. The proofs in receipts
[keep the goal of 15 GB out of reach](history-size.md).

One thread verified and stored every receipt of the busiest payee, and waited for a core half of the time. The released code verifies on other
threads, which was [1.7 times as fast in a smaller test](catch-up.md).

## Byzantine members

The goal of a p99 under 2 s was met in two of the three [runs with all attacks](../../docs/byzantine.md#measured-finality). A run has only four or five turns, and its ranking is
random: no Byzantine member served a whole turn in these three. A turn of a censoring or stalling aggregator can miss the goal.

## Search and statements

[The measurements](component-figures.md#search-and-exports) met every target: 50 ms for a lookup or a page, 30 s for a file of 100,000 rows, 200,000 entries/s for an
export, and a finality of 2 s meanwhile.

## Tests

At commit `9448931`, simulator seeds 200,000 to 219,999 passed, and so did 200 seeds with 31 members and 6 with 300. The runs with
[faults at full size](component-figures.md#faults-at-full-size) are of commit `cfca639`.

`scripts/check-guards.sh` had the guard `inherited-pending-ids`, for the ids in an earlier term's pending batch. None of 3,000 seeds noticed its
removal, and a scripted scenario did. The [registry of ids](../decisions/linearizability.md) has replaced that code.
