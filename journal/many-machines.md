# Many machines

Conditions and current figures are in `docs/many-machines.md`: 300 members on 150 two-core machines, three sites, 80 ms.
Times are p50 / p99 in milliseconds, from single runs of 10 to 30 s unless a range is given. The code changed between rows,
and not only in the way that the row names.

## Timing finality

One load machine per site needs merged histories and a clock error of unknown tens of milliseconds, which the skewed-clock
test would then spoil. Distances here are emulated per pair of sites, so one load machine in a site of its own is 1 to 3 ms
from every node, and the benchmark and checker run unchanged. It used 3.3 of 8 cores at 250,000 payments/s. Real distances, or
rates near 800,000/s, would need several load machines. That is not built.

## Spreading bundles

A direct send of a 65 KB bundle is 19 MB, or 1.5 s at 100 Mbit/s.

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

Known weaknesses: an expected aggregator can make a relay send 17 copies of 2 MiB, at the pace of bundles. A relay that endorses
but never forwards keeps its position for up to 5 minutes. Cold links can trigger fetches from the aggregator by all members,
the likely cause of the one run with a p99 of 1,942.

## Why p50 is 420 and not 300

A cycle is four one-way trips: batch, bundle, endorsement, certificate. That is 160 ms, and it measures 260 with two replicated
syncs and the wait for the last batches. A payment waits half a cycle and then takes a whole one. Reaching 300 needs a second
uncertified batch per payer, which reopens the arguments for recovery and closing.

## What the faults found

The runs with 6 machines, all machines once, the site, 300 operations/s and 60 s of skew used the two-level tree. No run
broke a promise, so there was nothing to add to the simulator. Two tools failed:

- The first power loss on all machines left `devnet.json` empty everywhere, and no node was restarted. JSON and TOML files,
  the genesis file among them, were renamed into place without a sync.
- With every node down, the benchmark kept 6 to 7 cores busy connecting and resolving names. Each failure restarted all calls
  of a member. Now one call at a time retries.

Slow, but not fixed: with clocks off by up to 60 s, payers disagree on whose turn it is, and p99 is 4.4 s. When a site returns,
up to 62 members aggregate within 10 s, and payments take up to 12 s for a while.

The first double spend came 20 s after the partition had healed, because the cheaters took 40 s to connect. It was repeated
with the partition timed from their connection. Both runs ended with 200 and 199 endorsements.

## What would limit more members

These are estimates. The largest run had 400 members.

| | 1,000 members | 10,000 members |
|---|---|---|
| Headers in a bundle, if all pay | 143 KB; 30 serial copies take 340 ms at 100 Mbit/s | 1.4 MB; 66 take 7 s, and a bundle exceeds its 2 MiB limit |
| Totals hashed per bundle, 8 n² bytes | 8 MB, 5 ms | 800 MB, 0.5 s; needs a Merkle tree or an incremental hash |
| A cut in memory | 8 MB | 800 MB; needs sparse totals |
| Least time between bundles, 0.67 ms per member | 667 ms, unless rounds are faster than 333 ms | Endorsements must be aggregated up the tree |
| Checkpoint | 11 MB, one per block | Over 1 GB; needs sparse totals too |
| Connections per leader | 1,000 | 10,000; needs an overlay instead of a full mesh |

So 1,000 members fit the design, with finality of 1 to 2 s on thin links. 10,000 do not, and the format stops at 1,024.
