# The simulator, and what it found

## Problem

The protocol had been reviewed on paper only, and the rare cases (a failover inside a retry, a restore
inside a takeover) cannot be reached often enough with real processes.

## Decisions

**The checker works from signatures, not from what nodes report.** The simulated signer records each
use of a key. A header counts as certified as soon as its honest endorsers plus every Byzantine member
make a quorum, whether or not anybody built the certificate. The simulator computes that quorum itself,
so a wrong formula in the committee is a violation.

**Durability is checked in the raw bytes.** At each signature the checker searches the synced log of
each of the member's disks for the encoded header or its payer's signature. Decoding the records would have tied the check to
the code under test, and replaying the log at each signature is quadratic. For an endorsement it
samples three headers of the bundle.

**A payment's amount identifies it.** Each amount ends in the payment's index at its client, so a
double payment shows in the certified chain alone, with no need for remittances.

**Signatures are additive hashes.** A run makes tens of thousands of checks, and a real pairing costs
about 2 ms. Sums keep aggregation, bisection and cancelling shares meaningful. The real schemes have
their own tests in `kupari-types`.

**Byzantine members are real nodes behind a filter, plus an adversary with their keys.** A hand-written
cheater is rejected by the first check and never reaches a deep state. A real node with an inflated
ledger view overdraws in every way that the code can.

**Each seed enables a random subset of faults**, and shrinks snapshot, retention, page and batch limits.

## Bugs

The scripted scenarios for the design's ten counterexamples all passed at once. Every bug came from
random seeds, the first eight failures within 100 seeds. Seeds refer to the commit before each fix.

| Bug | Found by | Fix |
|---|---|---|
| A new leader accepted an id again if the uncommitted tail that it inherited had both accepted and finished it. A cancelled payment was paid. | `Feed`, seed 53 | The leader notes the ids that the tail finishes. |
| The same for the inherited pending batch, whose certificate can arrive before the tail commits. A plain failover paid twice. The first fix missed this half. | `DuplicatePayment`, seed 1191 | It notes those ids too. |
| A payer that cheats or has lost its disks can leave a receipt out of a page. The payee reported the shortfall in a range after the last receipt, which did not contain the payment. | `Feed`, seeds 72, 76, 95 | The range starts where the totals last matched. |
| A cursor named the start of an entry and a count. After a restore another entry could start there, and its first events were skipped silently. | `Feed`, seeds 582, 805 and 11 more in 1,000 | The cursor has the entry's checksum. |
| The node of a pair that the ledger names could take over again with a disk from before its takeover, and drop writes that its sibling still had. | `Status`, seed 209 | Its log must have an entry of that epoch. A node that crashes before its first solo write now waits for its sibling or the operator. |
| A cheater submitted a locked header with other payments. The honest aggregator bundled it and was banned by every member without the lock. | `NodeContract`, seed 1 with 31 members | The payments are compared with the lock's. |
| A member whose locks had split never finished recovery, and refused all reads while it went on receiving money. | `Progress`, seed 896 | Feed, receipts and balance need only the lock recovery. |
| A cheater gave the only certificate of a closing payer's batch to the ledger. That cleared the reserve, so nobody would endorse the batch again: it settled, but stayed pending and never reached the payee's feed. | `Progress`, seed 27559, the only one in about 20,000 | An index that the ledger has accepted may be endorsed. |

## Limits that the simulator made precise

- After losing every disk, a member pays again when a client retries an id that nobody returned (seeds
  18, 55, 89, 94). Withdrawals have no payee to ask. Refusing every later payment that might be one of
  them would block the pair for good. The checker permits the repeat only for a payment inside a range
  that the member itself has reported as unrecovered.
- A payee cannot tell that a receipt is absent until the totals disagree. So events from a cheating or
  rolled-back payer stay in order, but a missing range may overlap them. Holding receipts back until
  the sum matches would need memory for an hour of one pair's payments.
- A silent payee keeps a rolled-back payer's payments to it queued, without expiry (seeds 407, 3834).
- Locks can split between two skips with no cheater at all, if a member is rolled back while its first
  skip is in flight (seed 2698).

## Wrong guesses

- A disk loss looked safe for a pair whenever the ledger did not name that node. A takeover request can
  still be in the mempool. That was a bug in the system, not in the fault model: the fifth row above.
- The 60 s ban hid most Byzantine traffic: 100 seeds delivered only 318 mutated messages, and a leader
  ignored its sender after the first invalid one. Half of the seeds now ban for 20 ms.
- Scripted scenarios do not notice the removal of the solvency check when applying, or of the record of
  lost locks. Random seeds do, within 100. The reverse holds for the inherited pending batch, which 600
  seeds miss and a sweep over the crash time finds. Both kinds are needed.

## The first 100,000 seeds

Four of 101,200 seeds failed at `e825c96`, and none at `de9836a`. Larger committees had by then passed 400 seeds with 31 members, and 12 with 300.

| Seeds | Cause | Change |
|---|---|---|
| 20223, 82588 | A pair lost committed history after one disk loss. Inferred from the logs, then reproduced by a scripted test: a node won a recovery election with entries that it had not synced, and the node set then moved away from the sibling that had written them alone. | A pair's candidate waits until its log is durable. |
| 77065 | A closed account's reservation was never freed. A skip had decided that index, and the watcher ignores skips. | It submits a head that decides a reservation. |
| 52355 | The known limit of split locks after a rollback, reached through contested locks and not through two endorsements. | The check now counts whether any locked header can still reach a quorum. A review rejected a first version that exempted any contested lock. |

Two 10-minute runs of 300 members on real processes found two more. An honest aggregator forwarded an unchecked batch and was banned;
it now forwards only checked ones. And the seeded fault schedule wiped a pair's node 1.7 s after it had begun to write alone. That
member lost 49 sampled acknowledged payments and its cursor, as the fault model says that it may. The data had been deleted, so this
is inferred from the schedule and the times of the acknowledgements. Schedules now use `wipe_redundant`.

## Ten minutes at full size

300 members at 6,000 payments/s with 5-second blocks, before `4254ea7`. Other work overloaded the 32-core machine, so the latencies are upper bounds. The
Byzantine run's latency was also inflated by silent attackers that spun on the CPU, a defect of the test tool that `4254ea7` fixed.

| Run | Saved | Violations | p50 | p99 |
|---|---|---|---|---|
| Seed 1, with `--duration 10m` | 3,600,000 of 3,600,000 | 0 | 0.8 s | 5.9 s |
| 99 Byzantine members with every attack but `sabotage-relaying`; 13 were slashed | 3,600,000 of 3,600,000 | 0 | 1.7 s | 5.8 s |

## Three scenarios that had stopped testing their guards

A run of `scripts/check-guards.sh` at `9448931` noticed only 18 of 21 removed guards. The guards were intact, but their scenarios no longer
reached them, and had kept passing.

| Guard | Cause | Repair |
|---|---|---|
| `checked-forwarding` | With 19 members, waves had about 9 batches, too few for an aggregator to count as busy | 43 members, and an assertion on the bundle's size |
| `inherited-pending-ids` | The payer was its own aggregator, so its round ended with its leader | Two payers |
| `launch-deadline` | Bundles of cheaters alone no longer set the pace | A new scenario pads them with applied batches of honest members |

The last also shows that "more than f batches" is no proof that a bundle served an honest payer. Cheaters can still set the pace that way, and the
deadline is what keeps payments going. The script is too slow for CI, so run it after any change to pacing or ranking.

## All 36 guards

At `8c30ded`, `scripts/check-guards.sh` stopped before its first guard. It did not copy `fixtures/`, which the golden test of the wire format
reads, and it discarded the name of the failed test. `70a3b93` fixes both. The script also no longer lists the decoders' fuzz test as a scripted
scenario, because that test runs random seeds.

The repaired script then ran on that code with `SEED_COUNT=1000`, for lack of time for 3,000. The unmodified tree passed, and every removal was
noticed. `docs/testing.md` has the table. Three concurrent invocations with 5 threads each took 12 minutes on a busy machine.

| Noticed by | Guards |
|---|---|
| Seeds and scripted scenarios | 20 |
| Only scripted scenarios | 10 |
| Only seeds, each within the first 30 | 6 |
