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

100 members at 2,000 payments/s, `--slowdown 2 --uneven-cpu --outage 33`. Each figure is the worst 2 s p99 between healthy firms, in seconds, during the outage and after it. Each row adds to the one above.

| Build | Seed 0 | Seed 1 |
|---|---|---|
| Unchanged | 5.4; 6.7 | 1.2; 1.8 |
| Absence, rejoining, and a backoff by attendance that trusts every round and has no resignations | 1.3; 0.7 | 1.8; 5.0 |
| A rejoining member waits for its first update, and asks a new peer for it. Resignations are back. From here on, the model reports idle CPU time. | 1.9; 2.5 | 0.8; 0.7 |
| Long rounds lengthen only the interval, several active aggregators cause a backoff too, and a saturated aggregator resigns | 1.6; 1.2 | 0.8; 0.7 |

With 300 members at 6,000 payments/s and `--uneven-cpu --outage 99`, two seeds went from 0.4; 3.2 and 0.9; 3.6 to 0.6; 1.5 and 0.9; 0.6. The model's outage is milder than that on real machines at this size.

**What failed.** Trusting every round of a minimal quorum let one saturated aggregator stretch the timeouts to 4 s. Counting active aggregators alone started a backoff at each double handover, so rounds must be long too.

## Costs

- During a backoff, the p50 is about 430 ms instead of 290 ms in the model.
- While the quorum is minimal, or for a rejoining member, a failed aggregator costs 1.2 to 1.6 s instead of 0.4 s.
- A network of more than 16 members has its first link reports 1.5 s later.
