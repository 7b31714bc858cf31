# Upgrading 300 members to format version 9

**Question.** Do 300 members of 0.8.0 carry 6,000 payments/s while every node, the mirror and the ledger are upgraded and version 9 is activated, and does every balance then settle exactly?
The scenario `operators/rolling_upgrade` has four members, and the development machine had no idle cores, so one borrowed 32-core machine ran all nodes.

**Method.** The program of 8f61887e ran `devnet up --members 300 --replicas 2 --block-interval 2s --closing-window 168h`. A release build of this version, from shortly before its last fixes, then ran
`bench --rate 6000` four times in a row, beside `devnet upgrade` and `devnet restart` for the mirror and the ledger. This is one run. The load paused for up to 35 s between two benchmarks.

| Benchmark | Meanwhile | Payments | p50 / p99, ms | Worst 10 s window's p99, ms |
|---|---|---|---|---|
| 480 s | Most of the first 491 nodes restart | 2,880,000 | 1,583 / 4,576 | 6,642 |
| 240 s | Both releases run. The mirror and the ledger restarted just before it. | 1,440,000 | 406 / 759 | 897 |
| 30 s | The same | 180,000 | 367 / 595 | 620 |
| 300 s | The other 109 nodes restart, and version 9 is activated 41 s later | 1,800,000 | 398 / 2,093 | 3,192 |

**Answer.** Yes. Every payment was saved, every benchmark settled exactly without a violation, and all 602 data directories had version 9 at the end. No log had an error, a ban or an undecodable message.
After the last restart, every window's p99 was under 720 ms, also across the activation.

**What failed.** Restarts saturate one machine, so finality missed 2 s while they lasted. The devnet restarts about one node per second, one after another, and `devnet upgrade` gave up on a node that had waited too long for its turn.
It was run again for the rest. A first attempt with 750 nodes also saved and settled 1,800,000 payments, with a p99 of 5,091 ms, but its load ended before its restarts did.

## On many machines

**Question.** An upgrade at three firms per second gave a p99 of 23 s on 100 two-core machines. Is that a regression, and what do the slow payments wait for?
One machine cannot tell, because the restarts saturate it with either release.

**Method.** As in [the main job](where-the-time-goes.md#method), with one load machine and 6,000 payments/s. The new build is 002b69ee. These are single runs on one set of machines, without settlement. Each saved every payment, with no violation.
The first run used `devnet upgrade`. In the others, a script restarted each firm's nodes 2 s apart, for 60 or 80 s.

| Restarts | Firms per second | p50, ms | Worst 10 s window's p99, s |
|---|---|---|---|
| From 0.8.0 to the new build | 3 | 561 | 49.5 |
| From 0.8.0 to 0.8.0 | 3 | 752 | 58.1 |
| From 0.8.0 to the new build | 1/3 | 341 | 22.3 |
| The new build, with version 9 active | 3 | 431 | 3.7 |

**Answer.** It is no regression: 0.8.0 does as badly when it only restarts. The restarts raise the median machine from about 50 to 75% busy, and saturate a tenth of them. A leader there runs for 250 ms per second, waits for a core for over 1,000, and merges one cut after another without catching up.
Most slow payments had one of those few leaders as payer or payee. The busiest payee fell behind a minute before its own upgrade. Version 9 moves such a leader to a sibling, which 0.8.0 cannot do, so this cannot be fixed for the upgrade itself.
The restarts add 12,000 messages per second about pairs' registers, 10,000 about the time and 7,000 link reports, to about 70,000 others.
