# Many machines

Conditions and current figures are in `docs/many-machines.md`: 300 members on 150 two-core machines, three sites, 80 ms.
Times are p50 / p99 in milliseconds, from single runs of 10 to 30 s unless a range is given. The code changed between rows,
and not only in the way that the row names.

## Spreading bundles: first a tree

A direct send of a 65 KB bundle is 19 MB, or 1.5 s at 100 Mbit/s. This series had an MTU of 60,000 and one load machine.

| Option | Commit | 6,000/s | At 100 Mbit/s | 60,000/s | 100,000/s |
|---|---|---|---|---|---|
| Direct | `max_direct_bytes` raised | 402 / 599 | 6,498 / 11,883 | 547 / 921 | |
| Two levels of 17, new relays for each bundle | d31622e | 418 / 618 | 1,712 / 2,489 | | |
| And compact copies, 143 instead of 235 bytes per batch | 53d6dae | | 1,787 / 2,632 | 1,124 / 1,741 | |
| And three levels of 7 above 73 KB | aef488a | | 726 / 1,210 | | |
| The same above 53 KB | aef488a, configured | 450 / 661 | 630 / 972 | | 4,371 / 11,571 |
| **And one tree for 5 minutes** | 9c24df4 | 411-422 / 608-654 | 552-614 / 885-1,942 | 515 / 1,102 | 598-701 / 1,384-1,766 |

On fast links direct sending is a little better at both rates. The default gives that up because it cannot know the uplink: a
member aggregates once in 50 minutes, and one trial of a direct send on a thin link already breaks the p99. So the depth
follows the bundle's size alone. The cost of relays on one machine was not measured.

Wrong guesses:

- **Fewer bytes would fix thin links.** Compact copies alone gained nothing. A slow round makes the next bundle larger, and
  rounds climbed from 207 to 630 ms within five bundles in either form. Cutting the serial copies from 34 to 21 kept them at
  230 ms. Compact copies stayed; their gain on top of the third level was not measured by itself.
- **Random relays are fair and cost nothing.** At 90,000/s a sampled machine was 83% idle, while `ss` showed far links that had
  waited up to 760 ms for the receive window. Each link carried about one bundle, so TCP never opened it. All aggregators now
  derive one tree from the time.
- **A fetch should wait one round time.** Relays that withhold copies lengthen the round, and so the wait. This was seen on
  paper, and the wait is now capped by the bundle's size. With 99 cheaters that relay nothing, p99 is about 1,000.

Rejected on paper:

- Signing bundles. A direct notice authenticates a copy without a signature check, and also tells a member that one is due.
- Pushing two copies to everybody. It doubles the traffic that thin links cannot carry; the second path is a fetch instead.
- Several aggregators. Each extra bundle costs every member a pairing check and two syncs.
- Inheriting the previous aggregator's relays. One cheating aggregator could install its accomplices.

## Then erasure-coded shards

At an MTU of 1,500 the tree had once given a p99 of 8.9 s at 60,000/s. On a new cluster the same design gave 1.6 s, so **that run
was not reproduced, and its cause is unknown**. The new one showed two limits. The single load machine's interface dropped
38,546 packets in the series. And `ss` showed idle far links with windows of 18 segments, paced at 2 to 4 Mbit/s, over which a
member had to wait for whole copies from each of its ancestors in turn.

Shards fit such a window, take two hops instead of three, and let a member ignore its slowest relays. That also ends the power
of a relay that endorses but never forwards. All rows are at an MTU of 1,500, on 102 machines.

| Option | Commit | 6,000/s | Round at 6,000/s | 60,000/s | Higher |
|---|---|---|---|---|---|
| Direct | `max_direct_bytes` raised | 734 / 1,431 | 244 | | |
| Tree, one load machine | 9ffcc2e | 528 / 864 | 159-201 | 704 / 1,588 | 856 / 2,032 at 100,000/s |
| 4 of 8 shards | 3e82b19, patched | 395 / 644 | 115 | | |
| **8 of 16 and more, six load machines** | 3e82b19 | 376 / 595 | 114 | 517 / 1,069 | 618 / 1,370 at 120,000/s |

The load machines and the doubled batch limit changed in the same step, so only the 6,000/s columns isolate the shards. With
1,500-byte packets a direct send is the worst option even on fast links, unlike in the first series.

| Guess | Experiment, on 150 machines | Outcome |
|---|---|---|
| More shards help thin links | 16 of 28 instead of 8 of 16, at 100 Mbit/s: 458 / 690 against 466 / 670 | No gain |
| More shards help the largest bundles | 100 of 154 (6accfc8) instead of 32 of 52, at 300,000/s uniform: 1,006 / 1,909 against 893 / 1,643 | Wrong: messages and decoding cost more than the uploads saved. Reverted |
| The aggregator should wait for the busiest payers, who miss every other bundle | 6492514, at 200,000/s: 1,253 / 2,505 against 878 / 2,381 | Wrong: everybody's cycle grew from 397 to 652 ms. Reverted |
| A member should fetch after one round | 34ecbbc, at 100 Mbit/s: p99 1,363, **2,082** and 926, with 443, 1,904 and 97 fetches | Wrong: whole copies fed the congestion. After two rounds (1ca088c): 1,338, 868 and 1,003, with 213, 0 and 75 |

1ca088c also restored 200 ms between bundles, and the two changes were not measured apart. At 150 ms the distant payers settle
into two waves that take turns, and bundles come every 160 ms with no gain in latency. That still happens at times with 200 ms.

`reed-solomon-simd` needs an 8 MiB table in every leader, and `reed-solomon-erasure` has no portable SIMD. `fec-rs` has neither
drawback but is young; the digest in the notice checks its result. None of them was benchmarked.

Known weaknesses:

- If 99 cheaters all withhold, a group misses its 8 shards with a probability of 5%, and its 32 of 52 with 16%. It then waits two
  rounds for every bundle until the relays change. This is arithmetic; [one full-size run](../decisions/hardening.md#all-attacks-at-full-size) of `sabotage-relaying` fits it.
- An expected aggregator can make a relay send 64 MiB/s.
- On one machine shards cost more than they save, so a devnet there sends directly (0550e5f).

## The busiest payer

Member 0 sends 16% of all payments. At 200,000/s its leader needed 180 to 240 ms from a certificate to its next batch, against
10 to 20 ms for a small member. So it missed every other bundle, and 32,768 payments per two cycles were just enough. Its one
protocol thread was 57% busy. A profile at 160,000/s has no single cause: HTTP and JSON 26%, accepting payments 21%, answering
and signing within the leader's step 27%, and applying committed records 13%. So the API moved to its own thread, and a batch
now leaves before its entry is applied: see [throughput.md](throughput.md).

The limit varies with the cluster. Earlier builds met 2 s at 160,000/s on two clusters (1,513 and 1,538) and at 300,000/s `uniform`
on one (1,643), while cfce99b on another needed 2.2 to 2.9 s for the latter. No run compares those builds on one cluster.

These runs of 12 or 15 s at cfce99b led to that work. They are also the only ones with fewer machines or cores.

| Machines | Rate | p50 | p99 |
|---|---|---|---|
| 148 with 2 cores | 140,000/s | 663, 708, 734 | 1,628, 1,625, 1,333 |
| | 180,000/s | 842, 1,000, 759 | 8,973, 5,862, 4,176 |
| | 240,000/s, `uniform` | 1,007, 923, 983 | 2,012, 1,675, 1,967 |
| | 300,000/s, `uniform` | 1,419, 1,396, 1,222 | 2,757, 2,861, 2,224 |
| 148, with each one's nodes pinned to 1 core | 140,000/s | 950, 680, 723 | 2,338, 2,136, 3,232 |
| | 240,000/s, `uniform` | 1,317 | 2,421 |
| 102 with 2 cores | 140,000/s | 1,011, 954, 1,071 | 2,350, 2,098, 2,652 |
| | 240,000/s, `uniform` | 1,987 | 3,651 |

## Where the time goes at high rates

At 0268746, on 104 two-core machines in two sites, with five load workers. The figures are means per machine over 8 s.
A machine has 7.2 nodes, of which 2.9 lead.

| | 200,000/s `uniform` | 160,000/s `uneven` |
|---|---|---|
| Finality | 1,151 / 2,450 | 1,108 / 4,541 |
| Idle cores, of 2 | 0.55 | 0.91 |
| Cores of all nodes, user + system | 0.33 + 0.17 | 0.28 + 0.11 |
| Cores of the tunnel's process | 0.41 | 0.32 |
| Cores in soft interrupts, and taken by the hypervisor | 0.16, 0.15 | 0.13, 0.08 |
| Sent, received and written, MB/s | 15, 13, 16 | 11, 9, 10 |
| Retransmitted segments | 0.1% | 0.1% |

On these machines, moving bytes costs more than the nodes' own computation. A profile of the nodes is flat: SHA-256, `memmove`
and allocation lead, with under 3% of a machine each.

Far links are idle most of the time, so BBR paced the sampled ones at 3 to 4 Mbit/s, at which a 20 KB shard takes 50 ms per hop.
The machines' default was changed to CUBIC to see what that costs:

| Load | BBR | CUBIC | CUBIC with `tcp_slow_start_after_idle=0` |
|---|---|---|---|
| 6,000/s | 426 / 812 | 373 / 559 | 390 / 671 |
| 60,000/s `uniform` | 609 / 1,147, 548 / 1,093 | 466 / 857 | 477 / 826 |
| 200,000/s `uniform` | 1,156 / 2,328, 1,184 / 2,462 | 800 / 1,571, 1,196 / 2,402 | 973 / 1,984, 836 / 1,941 |
| 6,000/s with 1% loss | 389 / 775, 416 / 1,458 | 383 / **2,511**, 401 / 1,455 | |

CUBIC was faster in most runs without loss, and missed 2 s in one of two runs with it. These are few runs of 8 to 12 s. Nodes
keep the system's default.

## The final series

The manual's rows were repeated at 203c26d, after the [work on throughput](throughput.md), and no run was discarded. The manual omits
only two warm-up runs: 581 / 1,275 at 60,000/s on two cores, and 433 / 679 at 100,000/s on four. Each cluster's high rates ran on one network.

**On two cores, the rate that passes three times did not rise.** Single runs had suggested 180,000/s, and 300,000/s `uniform`. Two
of three runs met 2 s there, against none at cfce99b, but one failed, and so did one of three at the next lower rates. In both slow
`uneven` runs the worst payer was member 0. During the one at 180,000/s its leader fell far enough behind to merge a peer's cut four
times. What started either delay was not found. In the slow `uniform` runs, the worst payers were members 296 and 65.

With four cores and an MTU of 60,000, `uniform` met the goal of 800,000/s, and its limit was not reached. `uneven` has its limit
between 360,000 and 600,000/s; no rate between them ran. These are the first 6 s at 600,000/s:

| | Mean host | Member 0's host |
|---|---|---|
| Idle cores, of 4 | 2.6 | 1.9 |
| Cores of all nodes | 0.65 | 1.56, of which its leader 1.28 |
| Cores of the tunnel's process | 0.26 | 0.24 |
| Sent, received and written, MB/s | 17, 14, 17 | 68, 22, 37 |
| Retransmitted segments | Under 0.01% | Under 0.01% |

No machine was out of CPU time. Member 0 offered 96,000 payments/s, which fit into batches of 32,768 only if it gets one into a
bundle every 340 ms. That this cap is the limit is inferred: the sample does not separate it from the leader's threads or its link.

The row with destroyed machines has two runs, for lack of time. At 1ca088c its worst windows were 2,384, 2,940 and 6,923 ms. Two
rows are worse than before, for unknown reasons. Power loss on all machines had 9,275, 9,049 and 11,005 ms at 34ecbbc, and the
single run with 1,000 nodes had 447 / 681 at cfce99b.

## Why p50 is 380 and not 300

Median times within one cycle at 6,000/s on 102 machines, from a build that logged each message. They are those of a member in
another site than the aggregator, and the machines' clocks agree only to some milliseconds.

| Step | Ends at, ms | Propagation | Other |
|---|---|---|---|
| The notice and shards arrive | 52 | 40 | 12: coding, and 299 sends |
| The member verifies, replicates its locks and endorses | 75 | | 23 |
| The 200th endorsement arrives | 113 | 40 | |
| The certificate is verified and sent | 117 | | 4 |
| It arrives | 164 | 40 | 7 |
| The member verifies, applies, seals, replicates and signs | 175 | | 11 |
| The batch arrives | 215 | 40 | |
| The last batches arrive, and the next bundle leaves | 231 | | 16 |

A payment waits half a cycle and then takes a whole one, which is 347 ms; the clients' calls add the rest. With no processing at
all, the p50 would be 240. Reaching 300 needs either 70% less processing or a second uncertified batch per payer, which reopens
the arguments for recovery and closing.

## What the faults found

No run in any series broke a promise, so there was nothing to add to the simulator. In the first, two tools failed:

- The first power loss on all machines left `devnet.json` empty everywhere, and no node was restarted. JSON and TOML files,
  the genesis file among them, were renamed into place without a sync.
- With every node down, the benchmark kept 6 to 7 cores busy connecting and resolving names. Each failure restarted all calls
  of a member. Now one call at a time retries.

Clocks that were off by up to 60 s gave a p99 of 4.4 s, because payers disagreed on whose turn it was. Since 06b6b9d the turn
follows the ledger's clock, and skew costs nothing measurable.

Two runs with destroyed machines were mistimed by the test script: one lost its machines in its last 7 s, and the next began
without them and saw them return. Both passed, with worst windows of 3,877 and 769 ms. Two more runs replaced them in that series.

One double spend ended without a verdict, although the benchmark passed: no member of one side answered the cheaters. Their one
process had reached its limit of 20,000 open files, and was writing warnings into a pipe faster than the test script read them.
With the warnings off and nothing else changed, the next three runs worked. That the blocked pipe was the cause is inferred.

Those three runs had the honest members on only 98 machines, and worst windows of 22,904, 22,385 and 23,237 ms. Before they were
repeated, the cheaters' 29,700 open files were cut. Dropping the links among them leaves 19,899, but 99 listeners and the
process's own 9 files would still exceed the limit by 7. So only the payer listens, and the others dial, one cheater at a time.
They connected in 13, 18 and 16 s with no warning. The honest nodes were those of 0268746, and a list of processes during each
run found them on all 104 machines. The payments were signed 7 s into the partition. All three runs passed at the first attempt.

In the first series, one double spend came 20 s after the partition had healed, because the cheaters took 40 s to connect. It was repeated
with the partition timed from their connection. Both runs ended with 200 and 199 endorsements.

## What would limit more members

These are estimates. The largest run had 400 members.

| | 1,000 members | 10,000 members |
|---|---|---|
| Headers in a bundle, if all pay | 143 KB; its shards take 250 ms at 100 Mbit/s | 1.4 MB; they take 5 s |
| Totals hashed per bundle, 8 n² bytes | 8 MB, 5 ms | 800 MB, 0.5 s; needs a Merkle tree or an incremental hash |
| A cut in memory | 8 MB | 800 MB; needs sparse totals |
| Least time between bundles, 0.67 ms per member | 667 ms, unless rounds are faster than 333 ms | Endorsements must be aggregated by the relays |
| Checkpoint | 11 MB, one per block | Over 1 GB; needs sparse totals too |
| Connections per leader | 1,000 | 10,000; needs an overlay instead of a full mesh |

So 1,000 members fit the design, with finality of 1 to 2 s on thin links. 10,000 do not, and the format stops at 1,024.
