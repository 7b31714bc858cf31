# Shedding load when a site vanishes or returns

## The problem

With 300 members at 6,000 payments/s on two-core machines, payments between healthy firms had a p99 of 5 to 9 s when 99 members were cut off, and of 7 to 10 s when they returned.

The load model shows the same once members differ in speed (`--uneven-cpu`) and a site's packets are dropped (`--outage`). A quorum then needs the slowest machine, which cannot take ten bundles a second.
Rounds exceed the timeout, payers use fallbacks and slots, and 10 to 20 aggregators send bundles that delay the same machine again. On its return, a site got turns before it was current, and its payers ranked aggregators by a part of their links.

## The decision

[Rejoining and backoff](../../internals/uneven-links.md#rejoining) have the rules. None needs a new message, so they work beside nodes of format version 8.

- A rejoining member tells when it is ready, by a link report. With a timer per link, each payer would switch at another time.
- Timeouts grow only if the quorum is minimal. Most faulty members are then absent, and so are no aggregators. Any other sign of overload lengthens only the interval.

## Measurements

[The final runs on 100 machines](../measurements/where-the-time-goes.md#the-limits) came after these, and had 5.7 and 7.0 s at a return.

100 members at 2,000 payments/s, `--slowdown 2 --uneven-cpu --outage 33`. Each figure is the worst 2 s p99 between healthy firms, in seconds, during the outage and after it. Each row adds to the one above.

| Build | Seed 0 | Seed 1 |
|---|---|---|
| Unchanged | 5.4; 6.7 | 1.2; 1.8 |
| Absence, rejoining, and a backoff by attendance that trusts every round and has no resignations | 1.3; 0.7 | 1.8; 5.0 |
| A rejoining member waits for its first update, and asks a new peer for it. Resignations are back. From here on, the model reports idle CPU time. | 1.9; 2.5 | 0.8; 0.7 |
| Long rounds lengthen only the interval, several active aggregators cause a backoff too, and a saturated aggregator resigns | 1.6; 1.2 | 0.8; 0.7 |

With 300 members at 6,000 payments/s and `--uneven-cpu --outage 99`, two seeds went from 0.4; 3.2 and 0.9; 3.6 to 0.6; 1.5 and 0.9; 0.6. The model's outage is milder than that on real machines at this size.

On real processes, 61 members on nine cores had a worst 2 s p99 of 3.9 and 3.8 s after a heal, and 1.8 and 1.0 s with these rules alone. With paced dials too, a site's restart gave 1.3, 2.3, 1.7 and 1.1 s.

One run on 100 machines, with paced dials and earlier detection of silent links, had 3.7 s at the cut, 1.0 s during it, and 4.8 s after the heal. Its samples led to three more rules, whose gain we have **not** measured at that size:

- From 7 to 20 s after the heal, the two busiest payers spent up to 300 ms/s more on receipt pages, and their batches took up to 2.5 s. So a saturated machine answers more slowly. With 31 members at 6,000 payments/s, two returns had 0.7 and 1.2 s without that, and 0.6 and 1.0 s with it, which is within the noise.
- When 20 members returned, at least 45 others signalled congestion, and the interval was 400 ms for 16 s. So the backoff begins with fewer returning members, and drops the signals around its start.
- In a rolling restart links open all the time, so a new leader could wait 3 s for them. It now waits only for a link that may change its primary.

**What failed.** The commit "Try a backoff for a stalled round, and a cap on its interval" gained nothing in six seeds with 31 members. Trusting every round of a minimal quorum let one saturated aggregator stretch the timeouts to 4 s. Counting active aggregators alone started a backoff at each double handover, so rounds must be long too.

## Costs

- During a backoff, the p50 is about 430 ms instead of 290 ms in the model.
- While the quorum is minimal, or for a rejoining member, a failed aggregator costs 1.2 to 1.6 s instead of 0.4 s.
- A returning firm gets the receipts of a saturated payer later.
- A network of more than 16 members has its first link reports 1.5 s later.
