# Every saved batch goes to three successors

## The problem

The [copy before `saved`](second-copy-before-saved.md) is normally the payee's alone, and it is made once. Five known issues had that cause. A payer that lost its disks lost ids, or needed an operator, if the payee had left, had lost its
disks too or was dishonest, if the holders of a copy had left, or if the payment was a withdrawal from before version 9.

## Options

| Option | Verdict |
|---|---|
| Copy again at each departure | Stores nothing in a stable network, but fixes only two of the five, and the payer must remember who holds what across its own disk loss. Not built. |
| `saved` always waits for three holders | Closes the last window, but a receipt per row is about 1 KB, the wait is on every payment's path, and a departure still needs a second mechanism. Not built. |
| Spread whole batches over all members by their quotas | Keeps the 62 MiB share, but the payer needs a map of intervals per holder, which grows with each exhausted quota. Not built. |
| **Append whole batches to a copy at three fixed successors, which say where it ends** | Chosen. The payer keeps no state, and a wiped holder, a new holder and an old history are all the same case. |

Segments reuse the history entry, the index key and the query of copies, with the payer as the payee. A recovery takes only the receipts that continue a payee's total exactly, so a holder that omits a segment causes no gap.

## What failed

- A segment after every batch, limited only by the acknowledgements, failed two load tests of the simulator. With slow machines the median p99 of five seeds was 2,004 ms, where 2,000 are allowed.
  A busy payer now sends one per second after a burst of ten. Over 20 seeds of that test, the median p99 was then 1,726 ms, against 1,273 ms without segments.
  One segment per 10 s on a saturated machine, and a holder that waits a second for a sync to share, gave 1,575 ms. The seeds range from 0.6 to over 3 s in each case.
- A holder on a thin link that refused segments still received each retry of up to 64 KiB. Its own payments took up to 29 s, where 15 s are allowed. An overloaded holder now does not answer, so the payer sends only queries.
- Asking for the end of the copy only after the first payment added a round trip, in which a test killed the payer. The payer now asks when the link opens.
- One payment that had been lost and reconciled made every later segment useless for its payee, because no receipt continued the total. A segment now names such payees, and its start. A recovery passes their gaps while
  the holder has omitted no segment. `ids_after_a_lost_one_return_from_segments` shows it.

## Cost

Each saved batch is stored three more times, without its private fields. A member sends and receives up to three segments and three acknowledgements per second under load. [At full size](../measurements/cost-of-segments.md) that changed neither finality nor CPU time.
A successor of a dominant payer stores all of that payer's batches, up to 2 GiB a day, and a dishonest member can fill that quota at three members. After an upgrade, each payer sends its whole history at up to 1.3 MB/s per successor (calculated), and its new batches wait behind that.

Tests that need an id that only a stopped payee has now set `receipt_backup_count = 0`, and check the same as before.

## What remains

An id is lost if its payer loses its disks before a segment has left, and its payee does not return it. Any number of copies has such a set of faults. Only waiting for the successors before `saved` would close this one.
