# Which computations leave the protocol thread

**Problem.** At 300 members, a bundle costs the protocol thread 2 ms for its payers' signatures and over 1 ms for its certificate, and a snapshot
encodes the whole state. Clients, heartbeats and relays wait meanwhile.

**Chosen.** One effect, `RunTask`, carries a closed computation, and its result returns as an input. The simulator runs the same tasks after a random delay.

| Task | Rule |
|---|---|
| A bundle's signatures | It starts when the endorser has chosen that bundle, so the endorser's pacing applies. One task precedes one examination. |
| A certificate | It waits in a queue with the later certificates. A second certificate of that bundle then finds it applied, and costs no pairing. |
| A snapshot | It encodes a clone of the committed state. The log keeps the later entries until it returns. |
| A page of receipts | As before. |

A verification only fills a cache. The role still makes its own check, so `safety` is unchanged, and a lost or late result costs only time.

A task that starts late shows that no core is free. The runtime then runs verifications on the protocol thread for two seconds, and tries again.

## Measured

Three alternating runs of 12 s with 750 nodes on 32 cores, at 6,000 payments/s, on a build with the [retry storm](../measurements/cost-per-bundle.md#the-retry-storm):

| Verification | p99, ms | User CPU time, s | Steal, s |
|---|---|---|---|
| In the step | 11,191, 3,391, 2,214 | 282, 235, 227 | 130, 4, 4 |
| In tasks | 3,046, 2,891, 8,168 | 220, 223, 222 | 7, 5, 78 |

The ranges overlap, so these runs show neither a loss nor a gain. **The gain on a machine with a free core was not measured.**

## Not built

| Option | Why not |
|---|---|
| Verifying every bundle on arrival | It needs a second set of limits against floods, beside those of the endorser. |
| Signing the endorsement in a task | It takes 0.18 ms. It must follow the commit, so the two thread switches would only add latency. |
| The aggregator's checks of submissions and shares in tasks | Not done. They still run in the step. |
