# A payer signs a window of headers

## Problem

With one uncertified header per payer, a payment first waits for the previous certificate and then for its own. Endorsers and seals already accepted
16 headers. The payer, the aggregator's queue, the recovery and the receipts all assumed one.

## What it gains

`kupari-sim load --seconds 20 --window W` simulates three sites with 80 ms round trips. Both windows ran on one build, which already bundled on a timer,
so this is the window's gain by itself. Times are virtual, in ms, and CPU time is the simulator's model.

| Members and load | p50 / p99 with W = 1 | With W = 16 | Cores |
|---|---|---|---|
| 300, 6,000/s, seeds 0 to 2 | 259 to 267 / 400 to 408 | 215 to 222 / 306 to 313 | 32 to 39 |
| 100, 2,000/s, seeds 0 to 2 | 256 to 258 / 384 to 399 | 209 to 210 / 286 to 288 | 7.9 to 9.0 |

Submission, bundle, share and certificate cross a long link up to four times, so distance alone takes up to 160 ms. The rest is two syncs and the wait for the next bundle.

A smaller window was tried as a limit on what a late payer resends. It is slower on far links, and does not cure congestion, so the default stays 16.
These are the p99s of 100 members at 2,000/s, in one run of 10 to 20 s each:

| Network | W = 4 | W = 6 | W = 16 |
|---|---|---|---|
| `uniform` | 291 | 291 | 288 |
| `far` | 582 | 526 | 531 |
| `unequal`, with bursts | 415 | 380 | 380 |
| `congested` | 2,978 | 3,321 | 3,536 |
| One machine with 6 cores | 596 | 589 | 589 |

None of this was measured on real machines, where the window's extra CPU time counts for more.

## Decisions

**A header without a certificate of its own is proved by the headers above it.** A Byzantine aggregator can certify only a descendant, certificates can
overtake each other, and a seal signs only its last header.

| Option | Result |
|---|---|
| Have the ancestor endorsed again | Fails after a seal, and at every member whose floor has passed the index |
| A proof in the ancestors' mountain range | Logarithmic, but only for format 3, and the prover needs the peaks |
| The linked headers up to the certified one (chosen) | At most 16 headers, for every format. It adds no byte to the usual receipt. |

The ancestor then has an ordinary head, so the feed, the history and catch-up needed no second path. Two consequences were not obvious:

- Such a head must never end a cut. Otherwise a peer could push an honest member's checkpoint beyond the ledger's size limit.
- It must not slash endorsers. An honest member that endorsed one of two siblings goes on to endorse the descendants of the certified one.

**The payer signs an ancestor again for its receipt.** A restarted payer may merge its third pending header from a peer's cut. Its state has the
first two, but no signatures. Locking each own batch before sending it would cost a sync, and accepting the descendant's signature would make every
use of a head as evidence conditional. Ed25519 is deterministic, and a certified descendant proves that the ancestor was signed.

**The window stops growing when its first header is late.** A pending payment cannot be cancelled and does not expire. Without this rule, an outage would
turn 15 batches of queued payments into pending ones.

**One header waits at the gate at a time.** The next is built on signed batches only, so no unsigned chain exists outside the state. That limits a payer to
one batch per commit, which is far shorter than the interval.

**A failover puts its skip on top, and a recovery waits.** After a failover the inherited headers are certainly the last ones, so the skip shares their
round. A recovery first finishes the longest reported chain, and takes the most reported child at a fork.

**Sequence numbers tell a forgotten header from a new rollback.** The old rule excused two indexes. Widening it to 16 would have excused the first payments
of the next session too. A disk copied during the recovery and restored later would then go unnoticed, and could pay a cancelled payment.
Every later payment follows the recovery's skip, so the bound is the head's next sequence number plus the skip's length.

**The outbox needs no migration.** A list with a count of one byte has the encoding of the old `Option`.

## What went wrong

- The history groups one bundle's receipts, and its readers find one by payer. Two batches of a payer in one bundle made the feed repeat details, and made
  members ban honest peers for their pages. Random seeds found it in 20 of the first 144 runs. A group now has one receipt per payer.
- Reusing the record that requeues a batch for "requeue what is not locked" changed the replay of a released log. The golden logs caught it.
- A payee that is offline while its payer loses its disks needs one head per batch, or else the headers between its batch and the head that turns up. Both are now kept.
- Removing the guard that funds a batch on top of the pending ones failed no seed of 150, because the simulator funds every payment in the end. It has a scripted test now.
- Six of 2,500 seeds failed two checks that contradicted the manual. A silent payee leaves a forgotten payment unreported, and a payee may return
  an original after its conflicting retry was refused. The checks now accept those outcomes, and only after a rollback.
