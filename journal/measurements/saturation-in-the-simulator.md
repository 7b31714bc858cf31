# The known issues of speed in the simulator

Each known issue needs a test that CI expects to fail, and timed tests of processes are unreliable. `load/tests/saturation.rs` therefore runs 16 members in three sites 80 ms apart, at 20 payments/s each, in simulated time.
One or three members get a core of their own that is 20 times slower than the modelled one. That models a machine that just keeps up, so the tests show the mechanisms and not the figures of real machines.

| p99 of six seeds, in s | Fast machines | Factor 18 | Factor 24 | Factor 30 |
|---|---|---|---|---|
| No disturbance | | 0.3 to 0.5 | 0.4 to 1.8 | 3.3 to 7.6 |
| The busiest payee's leader vanishes | 0.5 to 0.7 | 1.3 to 4.8 | 3.0 to 7.2 | |
| A third is cut off, and returns | 0.3 to 0.4 | 1.1 to 6.3 | 2.7 to 7.3 | |
| `censor` | | 1.9 to 4.6 | 4.8 to 6.2 | |

A site whose machines have 24 times the rate of the bundles had 0.9 to 1.6 s, and with 8 times 4.3 to 6.8 s. Followers have no modelled links, so the test does not show the loss of a leader there.
For the same reason, the test of version 8 ends where a leader finds itself starved. One transfer of repair used 15% of a path of 2 Mbit/s and 250 ms, 37% at 80 ms, and 89% at 2 ms.

## Two fixes without a gain

A member that is behind pays for a pairing for each missed bundle, besides the live ones. The slowest payment to the busy payee after a takeover, in s, for four seeds:

| Change | Before | After |
|---|---|---|
| A page has all receipts of the unsaved batches, and not only the first. Fast machine. | 0.9, 0.9, 0.9, 0.9 | 0.9, 0.9, 0.9, 0.9 |
| The same with factor 12 | 2.3, 2.3, 1.8, 4.5 | 2.5, 2.5, 2.0, 4.8 |
| The check of a page skips the certificates that the leader has verified. Factor 15. | 3.8, 2.6, 2.0, 4.9 | 3.8, 2.6, 2.0, 5.5 |

Neither was kept.

## Rows that left the known issues

| Row | Reason |
|---|---|
| A pair left a batch unanswered while firms joined | It was a [permanent stop](../bugs/membership/admission-stops-new-leader.md), and is fixed. |
| Repeated queries queue duplicate pages | The send scheduler drops them: `repeated_repair_is_dropped_while_its_original_is_being_sent`. |
| Bursts of ten times the design load | Payments stay under 2 s, so they are among the limits. |
| A false congested site | Payments stay under 2 s, so it is among the limits. |
