# Work that attackers made honest members do

**Problem.** On [many machines](repair-under-attack.md#the-second-design), `minority` had a p99 of 9 s, and four attacks had no result.

**The missing results.** Those runs were stopped 45 s after the start, and their networks needed up to 37 s to become ready. The attackers never answer as witnesses, so a pair's first start needs
every other honest member, or else the ledger: with 13 members it took two blocks. With 60 members as processes on ten cores, three sites and 1,200 payments/s, all four finished before any change below, and saved every payment.
Their p99s were 1.0 s (`delay`), 2.0 s (`false-objections`), 2.2 s (`flood`) and 3.2 s (`combined`), in one run each on a busy machine.

**Method.** `kupari-sim --members 99 load --rate 1980 --seconds 10 --slowdown 6 --scenario NAME --seed N`. `minority` collapses only in a larger network: 198 members, 3,960 payments/s for 7 s, and `--slowdown 4`.
Runs are chaotic, so only large differences mean anything. None of this has been measured on many machines.

| Cause in the logs | Change | Its gain alone, with seed 1 unless two are given |
|---|---|---|
| A hostile payer submits to slot owners and to the next members in the ranking. Each sent a bundle of one or two payers, which cost everybody as much as a full one. | Such a member forwards the batch to the busy aggregator, and bundles it only if that fails (`aggregator/standby.rs`). | `flood`: 499 to 114 bundles, 65 to 38 cores, p99 568 to 409 ms. `combined`: p99 3,149 to 2,376 ms. |
| Every round in flight searched for the same invalid shares, which stalled a new aggregator for over a second. | One round searches at a time, and the others drop the shares of banned members. | `combined`: p99 2,376 to 1,439 ms. `invalid-shares`: 1,507 to 1,089 ms. |
| A bad primary that had lost its payers reported poor links. It thereby left the ranking, and all payers went from their substitute to the next bad primary, five times in one turn. | A late payer stays with its substitute, as after a resignation. | `minority`: p99 3,675 and 3,183 to 2,243 and 2,165 ms. |
| Any member's bundle that was slightly ahead of the cut caused requests after 20 ms. | One of an unexpected aggregator waits for half a timeout. | `flood`: 9,596 to 5,361 cut requests, with the same p99. |

All four together, as p99s in ms with seeds 2 and 3:

| Scenario | Before | After |
|---|---|---|
| `censor`, seed 2 | 1,213 | 1,458 |
| `combined` | 2,057 and 3,938 | 1,947 and 2,980 |
| `flood` | 690 and 648 | 806 and 473 |
| `half-locks`, seed 2 | 1,309 | 1,210 |
| `invalid-shares` | 1,200 and 1,881 | 1,219 and 742 |

With 60 members as processes, the machine's other work hid any gain: `flood` had p99s of 1.3 to 4.9 s in four runs without these changes, and 0.7 to 4.5 s in four with them.
One run each gave 3.6 s for `combined` and 1.8 s for `minority`, against 3.2 s and 1.4 s earlier.

The attackers run the same code, so those that are slot owners forward too. One that bundles instead is limited only by the endorsers' pace, as before.

**Cost.** While fewer than 16 payers are censored, each waits one more silence timeout at its first substitute. A forwarded batch made a payer return to a censor once more, so an own certified batch now overcomes its distrust only once in a turn.
A payer that collects its own quorum waits longer for members that lack its parent.

## Designs that lost

The commit "Try three further rules against slot storms" has them. These are the p99s of `minority` with seeds 1 and 2, in ms.

| Design | Without | With |
|---|---|---|
| A slot owner waits for up to two rounds while another slot's large bundle is in flight | 2,243, 2,165 | 1,697, 3,414 |
| A round that outlasts the timeout attracts no payers (before the third change) | 3,675, 3,183 | 4,238, 2,695 |
| After a failure, a substitute outside the ranking goes first (together with the first design) | 1,697, 3,414 | The same |

## What is open

- `minority` and `combined` still exceed 2 s on slow machines. Successive slot owners bundle the same few hundred batches within one round, and the payers that a bad primary serves follow each of its successors.
- Nothing is forwarded while no aggregator is busy, so a load that begins during a flood starts with a backlog.
- A primary that disconnects, instead of reporting poor links, still sends late payers to the next one.
- On many machines, the attacker in `minority` and `half-locks` sends about 10 MB per bundle from a host that it shares with honest leaders, which every quorum needs. We estimated that, and have not measured its effect.
