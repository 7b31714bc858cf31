# Repair and retries while a third of the members attack

**Problem.** Seven of the 13 attack scenarios built a backlog of 5 s to over 15 s in the simulator. With f members silent, the quorum needs every honest member, so it waits for the least lucky one.

**Method.** `kupari-sim --members N load --scenario NAME --level debug`, one run and one seed for each figure, with pipelining, three sites and 20 payments/s per member.
Times are in ms. The code changed between the rows, and runs are chaotic, so only large differences mean anything.

## The first design

The following sections, up to "Light payers", describe 5cf87a1c. Its early use of slots, its follow-up batch, its repeated requests by payees and its 10 s lifetime of
fast rounds were [left out](../measurements/unreleased-branches.md). [The second design](#the-second-design) replaces them.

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
a bundle still cannot sign its reduction, and a reduction omits at most f payers without proof. The first of these and the false refusal were [fixed later](../bugs/seals-and-fraud/false-refusal-and-unexpandable-reduction.md).

## The second design

The question for many machines was whether the scenarios stay under 2 s with 300 members as processes. One machine cannot run that network. **Several do not.**

Each figure is the p99 of one 20 s run at 6,000 payments/s on 100 two-core hosts, in ms. The first design ran with one node per member, and the others with two or three.
"First build" has substitutes, the sign of censorship and the first design's repair. "Second build" adds the later rows of the next table. Only the fallback of a payer for which
every aggregator is late has changed since. A run without a result was stopped 25 to 27 s after the load was due.

| Scenario | First design | First build | Second build |
|---|---|---|---|
| None | | 416, against 425 before (30 s each) | 427 |
| `stall` | 2,827 | 1,636 | 1,668 |
| `censor` | 5,224 | No result | 3,713 |
| `minority` | Not ready | 9,215 | 9,181 |
| `half-locks` | Not ready | 13,411 | 4,162 |
| `hidden-parents` | Not ready | 2,174 | 1,873 |
| `combined` | 11,012 | 3,637 | No result |
| `flood`, `false-objections` | Not ready, or late | No result | No result |
| `delay` | 1,198 | Not run | No result |
| `invalid-shares` | 605 | Not run | 1,391 |

The first build's networks were ready after 9 to 18 s. The second's took 27 s under `delay`, 30 s under `flood` and 37 s under `false-objections`, where one member still lacked lock reports after 35 s.
Whether the hosts or the build caused that was not examined. One honest run of the first build, with debug logs, was also stopped without a result.

During the first build's runs, the slowest hosts lost 40 to 65% of their time to other tenants. The quorum needs those hosts, so an honest aggregator's round took 140 to 360 ms
under `stall`, and over a second beside further bundles and repair. The simulator's equal machines hide that. `--slowdown 4` shows part of it.

| Cause in the logs | Change |
|---|---|
| Each bad primary cost a timeout, while slots repeated every late batch | A late payer follows the aggregator with the most recent payers (`ranking/active.rs`). |
| Byzantine primaries resigned in turn, and each brought the payers back | A late payer stays with its substitute. |
| Censors were the busiest aggregators, and so attracted their victims again | Failures narrow the choice to aggregators that have certified the payer's batches. |
| Payees' polls and their hedges made 2,000 to 4,000 cut requests per second, and 1,400 once without an attack | A payee first asks the payer whether a certificate exists. |
| Under `flood`, honest members sent about 100 bundles per second for hostile submissions | Only expected aggregators accept submissions. |
| Under `half-locks`, about 150 rounds failed per second, most with one batch. The lock completer is the likely source. | One-payer bundles wait while the endorser has a backlog. |
| The slow rounds of the start kept the timeout near 1.7 s | The estimate expires after 5 s without a round. |
| In the simulator, a slow quorum made nine aggregators resign within 6 s | Only the first three of a turn resign. |

These changes were not measured one by one.

**A design that lost:** a separate bundle for the payers whose heads the aggregator had learned privately (2fc604ac). Honest payers that a slot had served probably ended up in it,
among the hostile ones. With 100 simulated members and `--slowdown 4`, these are the p99s of several seeds:

| Scenario | With it | Without it |
|---|---|---|
| `combined` | 3,827, 4,511, 3,524 | 1,525, 1,635, 2,702 |
| `hidden-parents` | 903, 3,259 | 1,520, 2,725 |

Following a hidden aggregator every 100 ms instead of every 250 ms gave no gain in one run each of `minority` and `combined`.

## What is open

A [later decision](side-bundles-under-attack.md) removed further causes.

- Under `minority`, half of the honest members get most batches through cuts, and the substitute's rounds need all of them. No design that removes that work was built.
- Every slot owner must find the invalid shares again. Signed shares would let all members ban their senders at once.
- A payee repeats its receipt query every 750 ms, and each repetition queues another copy of the page on a thin link. That failed the check of drained queues in seeds 503 and 713 of
  intermediate builds. Both pass at present, and the cause remains. Dropping a queued page after 3 s slowed the member on a thin link, and was reverted.
- A silent member publishes no link report, and so counts as well connected. If most honest members report poor links, the silent ones get most turns and slots (seed 760228).
