# Repair and retries while a third of the members attack

**Problem.** Seven of the 13 attack scenarios built a backlog of 5 s to over 15 s in the simulator. With f members silent, the quorum needs every honest member, so it waits for the least lucky one.

**Method.** `kupari-sim --members N load --scenario NAME --level debug`, one run and one seed for each figure, with pipelining, three sites and 20 payments/s per member.
Times are in ms. The code changed between the rows, and runs are chaotic, so only large differences mean anything.

## Causes

**Wrong guess:** that a member's inability to expand a compact bundle was the main cause, and that bundles had to carry their dependencies. The traces showed these causes instead.

| Cause | Seen in | Change |
|---|---|---|
| A relay group with too many silent relays fetched nearly every bundle, and ran into the limit on fetches | `equivocators`, `flood` | Relays that signed a recent certificate go first. Byzantine members can sign for each other, so the repair of shards must still be quick. |
| A silent peer cost a request for a cut 250 ms, and the next 500. Three in a row made the member report itself overloaded. | `hidden-parents`, `minority` | On a clear link, requests are hedged after 25 ms and return to the last useful source. The last hedge goes to another site. |
| Under load the aggregator is always one bundle ahead, so its small answer was too large and arrived empty | By reading the code | The answer omits the aggregator's own bundles. |
| False objections ended a round early, and excluded the honest payers that they named | `combined` | Deferrals are ignored for payers whose heads the aggregator has certified. Ignoring refusals too failed a seed with light accounts, probably because members abstain on them, so a false refusal can still exclude an honest payer after a late round. |
| A payee asked for a hidden certificate once, after three timeouts | `minority` | It asks sooner and repeatedly, and follows a source while that has hidden bundles. |
| Each batch waited for a timeout at each further bad primary, and queued payments waited for two batches | `stall`, `half-locks` | Slots go on until the new primary has certified a bundle, and for one more batch. |
| A censoring primary counted as busy, which tripled the timeout | `censor` | Three certified bundles without the batch end that. |
| Slow Byzantine aggregators confirmed each other's rounds within a second, which stretched every timer | `minority`, `combined` | A fast round counts for 10 s. |

| p99 | Members | Before | After |
|---|---|---|---|
| Hedged requests and the choice of relays together: `equivocators`, `flood`, `hidden-parents` | 46 | 5,050, 11,850, 10,860 | 391, 348, 443 |
| Continued slots, the sign of censorship, and slots that do not count as a busy primary: `stall`, `half-locks`, `censor` | 100 | 1,218, 1,366, 3,598 | 762, 802, 1,386 |
| The follow-up batch alone: `censor`, `combined` | 100 | 1,636, 2,454 | 1,390, 1,844 |
| The payee's earlier request, with fewer hedges for requests that are not urgent: `minority` | 100 | 2,045 | 822 |

The other changes were not measured by themselves. No endorsement rule changed.

## Why slots do not bring the retry storm back

On real machines, slots that all payers use keep every member late. The two new uses of slots therefore end as soon as a slot takes longer than a timeout, and the first slot keeps its delay.
A slow primary sends few bundles, so it does not look like a censor.

## Designs that lost

- **Hedging whenever no answer had been slow.** A member on a thin link then asked for up to six updates at the start of its congestion, and needed 30 s to receive them. Round trips show a congestion only seconds
  later, so late shards of certified bundles count too, and only the first request of a series is hedged.
- **A deadline in the request, after which the answer is compact.** The large answers had been created at once, and were only slow to arrive.
- **Never returning to a censor.** Payers whose submissions were merely lost then stayed split between aggregators.
- **Repeating certified parents in the bundle, or announcing every foreign certificate.** Not built. Both cost every change of turn, and a pull costs nothing while nobody attacks.

## Light payers

A hidden certificate needs f + 1 honest endorsers, who pace unexpected aggregators. So the number of hidden certificates per second does not grow with the number of payers, and one update repairs all of them.
Their size does: beyond 16 KiB the aggregator's small answer is empty, and a parent that only the aggregator knows spreads through the slower unlimited requests. A member that cannot expand
a bundle still cannot sign its reduction, and a reduction omits at most f payers without proof. That case has no scenario yet.

## The question for many machines

Do the 13 scenarios stay under 2 s with 300 members as processes, where TCP, TLS, disks and shared cores are real? One machine cannot run that network at a 100 ms interval.

They do not: see [the results](../../docs/byzantine.md#measured-finality). All 13 also ran as 16 processes on one machine, with every payment saved and no violation.

## What is open

Seed 503 of `promises_hold_across_departures_under_random_faults` fails: about 150 KB of receipt pages need over 5 s to leave two send queues. Dropping a queued page after 3 s cured that seed, but gave the member on a
thin link 20.6 s instead of under 15 s, so it was reverted. An overloaded member repeats its query only after 12 s. Replacing a queued page by its duplicate was not tried.
