# The collapse on a congested site

## The problem

Five sites have 120, 60, 60, 30 and 30 members, 20 to 250 ms apart, on 100 two-core machines. One site's machines are capped at 25 Mbit/s, and the cap moves
every 15 s. The worst 10 s window had a p99 of 10.5 s at 6,000 payments/s. [The signal](#the-signal) lets the network recover, but **its first windows still take up to 10 s.** The sections before it record the first attempt.

## The question for many machines

`kupari-sim load --network congested` reproduces the collapse without any failover (12.2 s). It has no real TCP, and its members have no followers that could take over. So two
questions needed 100 machines, which is the smallest number at which a machine has the measured share of the traffic: does rotating the relays end the
collapse on real links too, and do the probes of a sibling's machine cause failovers there?

## The cause

1. **Bursts overflow the uplink's queue.** A relay sends 400 KB at once, and an aggregator ten copies of its bundle. On two sampled connections of a capped machine, 7 to 9% of the bytes were
   retransmissions, although it sent under 20 Mbit/s on average. Each lost tail costs 200 ms or more.
2. **Repair then adds to the load.** If the quorum does not need the capped site, certificates overtake its shards. Its members ask each other for cuts, which are several times as
   large. Those arrive slowly, so the members report `overloaded` and fetch one compact update after another.
3. **With a bundle every 100 ms, the mean load is near the cap too.** A bundle is mostly headers, so shards rose from 96 to 118 MB/s. A machine has three leaders, each of which receives two
   copies of every bundle, and 4.5 followers.

Replication without a priority was the first suspect, and is not the cause: the runs before pipelining had one failover or none. With pipelining there were 72, after the collapse had begun.

## Measurements

Each row is one run of 50 s, in which the cap is on the first three sites. The clusters differ, and their processors by up to a factor of 2. The last two rows had debug logs.

| Build | Cluster | p50 | p99 by window, in ms |
|---|---|---|---|
| One bundle in flight, the same relays for 5 minutes | 1 | 1,095 | 4,999; 3,189; 3,671; 3,165; 1,836 |
| The same with other relays for each bundle | 1 | 672 | 5,356; 3,551; 1,231; 1,139; 1,113 |
| Also: a slow aggregator resigns, at a delay of 60 ms | 2 | 833 | 2,556; 2,322; 6,063; 3,250; 4,615 |
| Also: a bundle every 100 ms, header format 3, waiting for late shards, and no limit on fetches | 3 | 2,615 | 24,209; 19,425; 11,177; 13,601; 11,101 |

The first two windows have the aggregator in the capped site. In the last row, members made up to 5,000 fetches per second, and copies took 860 MB. Without a cap, that build had a p50 of 444 and a p99 of
2,591 ms, with several machines short of CPU time. Pipelining was not measured without these changes, and the final build was not measured on many machines.

## What was kept

- **Rotating relays.** The share of each member is even, instead of 16 members sending for a whole group. Shards above one initial TCP window keep their relays. In the simulator, before pipelining,
  rotation was worse while the second site was capped (6.2 against 1.1 s), because every machine of the site then has bursts. The real run showed the opposite, and decided.
- **An aggregator measures its own bursts,** with an echo behind the last shards. The idle bandwidth test passes at 25 Mbit/s, so it cannot find such a link. A limit of 60 ms also made busy
  machines resign, and at each change of aggregator the distant members asked for cuts. The limit is now 200 ms, which was not measured.
- **At most three fetches per second and aggregator.** Each attempt also asks the last useful source, and a source drops a copy that has waited for 500 ms.
- **Signed notices through the relays,** besides the direct ones. Replacing the direct notice would save the aggregator 57 KB per bundle, but a certificate could then precede any sign of its bundle and
  cause a request for a cut. The direct notices also bound replays without a clock. The gain on lossy links was not measured.
- **Forwarding is a debt that certified bundles repay.** An aggregator without certificates gets 0.5 MiB/s from a relay instead of 64.
- **`fec-rs` stays.** `reed-solomon-simd` was rejected earlier for its 8 MiB table in every leader, and was not benchmarked now either.

## What was removed

**Waiting for late shards.** A member with some shards of a certified bundle waited 700 ms before a fetch and 2 s before a cut. That addresses the second cause. But a member whose near peers withhold got a p99 of
4 s instead of under 2.5 s, and one on too thin a link found its overload later. The commit "Stop waiting for late shards before asking for a cut" removes it. A wait needs evidence that shards are late and not withheld.

## Not built

- Pacing a relay's burst at the uplink's measured rate. A fixed rate would delay every healthy link.
- Sending 12 of the 16 shards unless members complain. In the simulator, before pipelining, the worst window fell from 6.2 to 3.5 s.
- Smaller headers, and a longer interval while a site is congested. Both lower the mean load, which the third cause needs.

## The signal

[Less parity and repair by shards](shard-bytes.md) were enough in the simulator without pipelining: the first two windows fell from 2.9 and 2.1 s to 1.6 and 1.8 s. With pipelining, both the simulator and real machines still collapsed. Timelines showed the loop:

1. Nothing slows the payers. They build a batch per tick whatever a round takes, and a quorum need not wait for a small site. A capped machine then needs about two thirds of its link, half of that for its followers' logs.
2. Bursts lose packets, and payers time out. Several aggregators then bundle the same windows.
3. A bundle that is partly applied, or a cut, is logged with a head for each batch, at about five times the size. The logs grew from 73 to over 200 MB/s, and they cross the same links to the followers.

So the load has to fall at its source, and for all payers. A member whose shards keep arriving late broadcasts that. While enough have done so within 20 s, all members use a longer interval
and timeouts of 1.6 s, payers keep fewer batches in flight, and those members skip their turns unless they are the majority.

| p99 by window in ms, one run each | Simulator, 20 s | 100 machines, 50 s |
|---|---|---|
| No signal | 13,649; 9,146 | 14,065; 8,489; 3,831; 14,302; 11,535 |
| No signal, but a late payer keeps two batches in flight, and slow rounds lengthen the interval to 300 ms | 8,492; 6,574 | |
| Signal; 300 ms and two batches | 4,946; 3,346 | 6,429; 6,188; 1,608; 2,176; 1,989 |
| The same without skipped turns | 4,712; 5,778 | |
| Signal; 400 ms and one batch | 2,274; 1,427 | 1,740; 1,774; 1,382; 1,374; 1,426 |
| The same with a stricter trigger (chosen), on other machines | 2,734, in a run of 10 s | 9,547; 5,965; 1,991; 1,311; 3,305; 1,401 |

On the machines, the cap was on the three largest sites in turn, and in the last row on a fourth too. Only the first and the last row had passive links.

**The first trigger was too sensitive.** Two bundles with three shards that were 200 ms late made a member signal. On healthy links that happened during the start of the network, and to one relay group about every ten seconds.
The p99 was then 1.3 s instead of 0.6 s, and its run under the cap may have begun at the slow pace for that reason. The trigger is now five late bundles within 2 s, with a limit that grows with the bundle, and none in a leader's first 12 s.
That signals about a second later, and the first cap then causes most of the collapse again. Healthy links still gave 23 signals in 50 s, while followers were dialing, so the threshold was raised from a twentieth of the members to a twelfth.
That value was not measured. The slow pace is enough if it starts early, so what is missing is a quick signal that a busy processor cannot cause, such as the kernel's count of retransmissions.

**The price.** Byzantine members can signal falsely, or delay their shards, and so keep the network at the slow pace. A threshold above f would ignore every site of under a third of the members.

**Still not built.** A compact log record for a bundle that is partly applied, which would remove the third step of the loop.

## The probe

The late shards say neither where the delay is nor whether it lasts, so a quick trigger was noisy and a strict one slow. They now only start a probe of the member's own site,
which takes about 250 ms. The [rules](../../internals/uneven-links.md#congestion) replace those of the section above.

We hoped that relief for the congested members alone would do, because false signals would then harm only their senders. In the simulator, with the largest site capped for 10 s, one run each:

| Reaction to the probe's signal | p99 in ms |
|---|---|
| Signallers neither relay nor aggregate | 10,322 |
| The same, with an interval of 200 ms and long timeouts | 9,466 |
| No turns, an interval of 400 ms and one batch in flight | 1,555 |
| That, and no relay duty (chosen) | 1,352 |

**Relief alone fails on the downlink.** A machine still receives three copies of each bundle and 4.5 followers' logs, about two thirds of 25 Mbit/s, and the backlog of the first second fills the rest.
A member cannot take fewer bytes and still endorse, and the quorum needs the largest site. A site of fewer than f members cannot be told from liars, so the longer interval stays open to them.
Their signals no longer change the other members' timeouts or windows.

On 100 machines, the last variant had windows of 1,444, 1,467, 1,493, 1,113, 1,305, 1,182, 1,179 and 1,180 ms while the cap visited all five sites, in one run of 80 s. Of the first site's 120 members, 116 signalled within
a second of the cap, and the network slowed after 0.7 s.

**Busy processors still caused signals:** about 15 in 40 s of a healthy run, 19 during bursts, and 45 when three machines vanished. In a later failover they passed the threshold of 25. They came from a few machines in all sites. So
only sites in which most members signal now count toward the interval, and a node whose own timers are late discards its probe.

**A signal needs a trial period.** Relief hides the congestion from the probe. With a lifetime of 8 s, relay duty and the short interval returned together under the cap, and a simulated window reached 2.5 s.
A signaller now relays again for the last 8 s of its signal, while the interval is still long. Two simulated seeds then had worst windows of about 1.1 s, and [100 machines had 2.8 s](../measurements/congestion-and-failover.md#the-probe-and-the-new-catch-up).

| Option that lost, on paper | Why not |
|---|---|
| The kernel's count of retransmissions | A tail loss probe counts as one, and a stall of 5 ms causes it within a site. The simulator has no such counter. |
| A timestamp in each shard | A load that starts under a cap has no baseline for the one-way delay. |
| An echo behind every relay's burst | It adds a tenth to the packets of a healthy network. |
