# A retry that paid twice, and answers that were too early

## The problem

Version 0.1.0 had four faults that needed no failed disk and no Byzantine member.

1. **A retry paid twice.** The leader looked for an id in the working outbox, the committed outbox, a set of finished ids and the history. It sends a
   committed batch in one step and applies that log entry in the next. If its thread was descheduled in between, the certificate arrived first and took the
   payment out of the working outbox before it had entered the committed one.
2. **A cancellation got 404, and the payment was then paid**, because the submission was still in a socket.
3. **Reads ignored uncommitted records**, so a lookup denied a payment that the leader had accepted, and a time window that had ended could still grow.
4. **A deposed leader returned an empty page**, which the manual defines as the end of the feed.

## Options

| Fault | Option | Result |
|---|---|---|
| 1 | Add the batch's ids to the finished set when the batch is built | Closes this window, but is the third such special case. Each new transition would need another. |
| 1 | One registry: an id enters at first use and leaves after the history's index has it | Chosen. No transition moves an id, so their order cannot matter. It costs one allocation per unfinished payment. |
| 2 | A deadline on forwarded requests | Needs comparable clocks, and misses a request that waits in a proxy. |
| 2 | Record the id, and answer a later submission with a new error | Safe, but the documented retry loop raises an exception on it, and the feed says nothing. |
| 2 | Record the id, and accept a later submission as `cancelled` | Chosen. Existing clients know that status and its event. |
| 3, 4 | Wait for every earlier record and a confirmation of the leader | Chosen. Pages that have events, which are on the path of finality, still wait for nothing. |

A cancelled id has a second index key. Only an id that the index already knows pays for that second lookup.

## Why 100,000 seeds missed it

- A simulated step took no time, and a step that asked to continue at once did so in the same millisecond. No message could arrive between the two.
  A pause begins at a random time, which is almost never that instant.
- Clients repeated a payment once per 100 to 1,500 ms, while the window is one step long.
- The checks compared an answer with earlier *answers*. Nothing said that a 404 or an empty page constrains what comes later.
- The load generator on real processes repeated a call only after it had failed.

Now a seed may stall a node after any step, clients follow up submissions that are in flight, and a denial is checked against the time at which
the denied payment or event was recorded.

## Removing each fix

| Fault restored | Random seeds | Test on real processes (`linearizability.rs`) |
|---|---|---|
| 1, with stalls but no follow-ups | 0 of 600 fail | |
| 1, with follow-ups but no stalls | 0 of 600 | |
| 1, with both | 1 of 600 | 607 paid for 601 ids |
| 1, with stalls after a fifth of the steps that continue at once | 3 of 600 | |
| 2 | 3 of the first 6 | fails |
| 3 | 3 of the first 5 | fails |
| 4 | 3 of the first 5 | fails |

Three in 600 is too rare for the fixed seeds of the test suite, so a scripted scenario repeats each id every millisecond.

A wrong turn: the first attempt to restore fault 1 failed within ten seeds, even without stalls. That mutation also hid ids from cancellations, so it was a
broader fault than the real one. A mutation that is found too easily deserves as much suspicion as one that is not found. The guard `certified-ids` in
`scripts/check-guards.sh` is such a broader mutation, because it has to fit in one replacement.

## Limit

A submission that got no definite answer may take effect at any later time, so a 404 from a *lookup* is not final. Only a cancellation or a retry settles it.
