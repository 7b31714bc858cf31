# Collector groups, handovers and retries of a pipelined network

**Problem.** Pipelining gave 216 / 314 ms (p50 / p99) in the simulator, and a p99 of 1.2 to 5 s on 100 two-core machines. [A trace](../measurements/payment-trace.md) showed
two causes, and has all figures. The aggregator's machine queued its packets, and retries turned one slow aggregator into a lasting overload.

## Who collects the shares

| Design | Packets at the busiest collector, per bundle | Result |
|---|---|---|
| The aggregator and two remote collectors each get all shares | 300 in and 300 out at the aggregator, beside submissions and shards | The aggregator's own certificate was 30 to 85 ms later than the first. |
| A deputy replaces the aggregator | 300 in, 100 out | The median fell by about 30 ms. One slow collector delayed its whole site by up to 300 ms. |
| Two collectors per site, which exchange verified sums | 100 in, 100 out | On slower machines, the first certificate followed the 200th share by about 55 ms, against 40 for the earlier designs. |
| The same, with unverified first sums (chosen) | The same | 41 to 48 ms on those machines. |

A collector that verified each sum also began only after its own share, so the other sites got nothing from it for 20 ms. It now starts with the first share
for a bundle that it holds. One invalid share spoils the quick sums, so the later ones are verified, and only those can get a collector banned.

The aggregator names the groups, and the members do not derive them. Otherwise a member could send its share to two groups, whose sums could then not be added.

**A bug of the deputy design.** A collector that got another's certificate first stopped collecting, and never told its own site. A collector now passes on
any certificate that it applies.

## Slow machines as aggregator

The plan was that each member reports its speed, and slow ones take no turns. The trace refuted it: a member's mean time to verify a certificate over 5 s
said little about the next 5 s, because steal time comes in bursts. So an aggregator resigns when its own rounds are long.

The first rule, four slow rounds, made five aggregators resign in a row. A handover then cost up to a second of slow rounds, and each successor took those for its own.
Three changes made a handover cheap: payers move with their next batch and omit what they have locked, the ticks keep their phase, and the next aggregator names its
collectors before its turn. They were not measured apart. A resignation still cannot tell slow collectors from a slow aggregator.

## The retry storm

When all 300 payers use backup slots, ten owners per second each bundle hundreds of batches. Members then examine a bundle seconds after it arrives, every batch is late again,
and the state lasts as long as the load. Three rules prevent it:

- The first slot waits for the next primary, by up to a timeout if that many payers are active. A small network keeps its earlier slots.
- A primary that still sends bundles counts as slow, and not as faulty, for one more timeout.
- A payer adds no batch while its first one is older than the timeout of a silent aggregator. That bounds a retry to four or five batches.

The last two alone did not prevent the storm. With the first, at 600 ms, and with three extra timeouts instead of one, the same machines went from 1,232 / 3,424 to 371 / 1,119 ms.

**What started it.** A slow aggregator's own rounds exceeded three round trips, so it alone switched to waves, and sent nothing for 650 ms. Waves now need near members.

## The pace that stays

The option `max_pending_batches` is gone, and with it waves over distance. Waves stay for members that share cores, with one batch in flight as before:
pipelining had [lost there](../measurements/cost-per-bundle.md#the-retry-storm).

Pipelining has 2.5 times as many headers. A member on a thin link that was 3 s behind asked for all of them, and the answer blocked that peer's link for 45 s.
The requester cannot know its lag, because its bundles are late too, so a rule on its side failed. The peer now answers with a compact cut if many batches are missing.
