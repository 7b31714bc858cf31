# Ticks, collectors, backup slots and reductions

**Problem.** On three sites with 80 ms round trips, a payment took 414 / 805 ms (p50 / p99). Payers built a batch only when a certificate arrived, so a
payment waited for up to two cycles of four one-way trips. With 99 of 300 members Byzantine on one machine, three runs had a p99 of 7.0, 5.0 and 6.8 s,
because each bad aggregator in a row cost a timeout. A payer with split locks spoiled one round of every aggregator.

**Method.** All figures below are from `kupari-sim load`, in virtual time, with one run and one seed each. CPU time is modelled (`load/cpu.rs`).
The model is optimistic: it gives the earlier design 361 / 505 ms, where machines gave 414 / 805.

## Finality

300 members, 6,000 payments/s for 20 s, three sites. The roofline is four one-way trips and three syncs, 200 ms, or 160 ms with a near collector, plus half an interval.

| Design | p50 | p99 | Modelled cores |
|---|---|---|---|
| Waves, as before | 361 | 505 | 19.9 |
| With reductions and backup slots | 386 | 788 | 19.6 |
| With ticks and collectors, and one header in flight | 262 | 405 | 31.9 |
| With a window of 16 headers | 217 | 309 | 38.7 |

The second row's first 10 s window had a p99 of 801 ms and its second 498 ms. The cause was not examined, because ticks replaced that launch rule.
Ticks and collectors were not measured apart. The gain costs twice the CPU time, and the peak of the shards rises from 116 to 176 MB/s.

An aggregator answers each submission with its arrival time and the next tick, on its own clock. The alternative was to derive the phase from the bundles'
arrival and the round trip. It was not built, because it misses the payer's own sync and the uplink's jitter, which the margin must cover.

## Overload

**Wrong guess:** that one rule, an interval of twice the round's work, would serve one machine too. On 750 real nodes that share 32 cores, it gave a p99 of 2.2 to 3.4 s,
against about 0.9 s for the released program. A timer costs each payer a sync of its own, and a second round in flight only queues. So waves return when a round is mostly work.
An idle network's rounds also gave timeouts that the first loaded rounds exceeded, and the retries multiplied the load. So near members start from longer timeouts.

| Members, shared cores, rate | Waves, as before | Ticks only | Waves when a round is mostly work |
|---|---|---|---|
| 300, 32, 6,000/s | 335 / 447 | 349 / 534 | 324 / 428 |
| 100, 3, 2,000/s | 622 / 944 | 733 / 1,176 | 578 / 1,142 |
| The same, p99 of the second 10 s | 824 | 992 | 740 |

The last column precedes the longer initial timeouts. It is optimistic: with the same code, 60 members as processes on eight busy cores gave 1,441 / 4,523 ms at 1,200 payments/s,
and the released program 624 / 1,194 ms, in one noisy run each. On 750 nodes, payers still time out on a primary that is slow but working, and their retries slow it further.

## Bad aggregators

A late payer moves to the next primary, and also uses backup slots until the late batch is certified. Each batch has its own timeout, so its latency is at most one
timeout and a few slots, however many primaries are bad. No state says that the payer has left the primary for good. Slots alone and a sticky primary alone were not built,
so only their combination is measured: see [the results](../../docs/byzantine.md#measured-finality).

A slot's length is a power of two, and a longer slot has the owner of its first 100 ms. Members therefore need no agreed length from the ledger. An owner needs no clock either:
it gathers submissions for half an interval. Trying the next members of the ranking one slot apart was rejected, because payers that time out at different times would keep several aggregators busy at once.

## Reductions

A reduction is only a short encoding of a new bundle, and needs a permit like any other. So the only new safety rule is that an objector locks the other payers, with the
same validation. Isolated rounds are gone: an excluded payer collects its own quorum.

## What still fails

Five of the 13 scenarios built a backlog at 100 members, and seven do since relays rotate and waves returned: the p99 of `half-locks` rose from 1,272 ms to over 9 s, and that of
`equivocators` from 1,077 ms to over 5 s. Which change caused that was not examined. The rest of this section precedes rotating relays. With 46 members and 6 s of load, three of the four that were repeated stay under 2 s, so the cause grows with the network or the duration.
The logs show repeated requests for cuts and late bundles, and in `flood`, members that report themselves overloaded although only their peers are silent. The likely cause: a member
that lacks one parent cannot expand a compact bundle, so it can neither lock the other payers nor sign a reduction, and while a third withhold, the quorum waits for its repair.

Not built: postponing headers whose parents were certified out of sight, forwarding certificates to payees, and signed shares. Repeating applied parents in the bundle was rejected,
because a member that merged a cut lacks those batches and would object.
