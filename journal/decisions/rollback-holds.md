# What a member may pay after a rollback

## Problem

A restored member learns from the cut how much it paid each payee, and gets the ids back from those payees. Version 0.1.0 held only
payments to a payee that had not answered. Reproductions on real processes showed four holes:

- A paid id, submitted with another payee, was paid again.
- A lookup of a paid id gave a final 404.
- Resubmitting a held payment counted as its confirmation, so a delayed retry paid a cancelled one.
- Reconciling released a duplicate withdrawal that was already queued, because only batch building refused duplicates, and that needs a quorum.

## Decision

`state/holds.rs` answers whether a payment is held, with one `HoldReason`. While any id is forgotten, every payment is held.

The first design let a confirmation release every hold. That pays twice for an honest client: it never got the answer to a payment, its
records say "unfinished", and it confirms. So a confirmation never releases a payment to a payee with forgotten payments. The simulator's
clients confirm every held payment, even one that they know is paid, and its chain checker finds no duplicate.

Reconciling a payee that has not answered used to be refused. One firm that has shut down would now hold every payment for ever, so it is
allowed. It frees only the other payees, and the fetch goes on. Giving up the ids at that point was simpler, but would have paid a retry
twice although the payee came back.

The cost: a member that forgot a withdrawal pays nothing unconfirmed until an operator acts, because nobody else has a withdrawal's id.
`KupariPaymentsHeld` alerts on that.

## Forgotten cancellations

A payment that was accepted and cancelled after the copy leaves no trace in the chain, so its retry looks new.

| Option | Why not |
|---|---|
| Hold every new payment after any rollback | No restore would finish without an operator. |
| Count failures in the header, and hold everything if the count differs | A busy member always has a failure in the lost interval, so this is the same. |
| Hold new payments for some minutes | The retry is paid when the hold ends. |
| Back up keyed hashes of failed ids at eight other members (chosen) | It is best effort: 4,096 ids, in memory. |

A custodian cannot forge a hash, so the backup can only prevent a payment that had already failed. It costs nothing while no payment fails.
Best effort was not enough: [a quorum now stores the hashes](../bugs/payment-queue/cancelled-id-paid-after-restore.md).

## The feed

A receipt has no running total, so a payee cannot see that its payer left one out until the end, when the sum is short. The range then came
after later payments and overlapped them. Buffering every page until the sum matches needs unbounded memory, and reporting everything after
a gap as one sum turns years of payments into one event. Instead the payer names its gap with the pair's total at the end of it. That is
not verifiable, but a liar only moves amounts between its own events.

Event ids cannot deduplicate a sum against the payments in it. The manual therefore tells clients to count per payer after a 410. To keep
clients that compare ids right in the common case, a restored member waits for an offline payer instead of reporting a sum.

## Wrong guesses

- Released records first updated the new state fields too, on the argument that only the leader reads them. The test that replays released
  logs showed siblings ending in different states. New behaviour now has its own records.
- Doubling the receipt query's timeout up to 24 s, to spare thin links, made a slow catch-up miss its details. It was taken out again.
- The simulator first resubmitted saved ids as withdrawals, and 300 seeds passed with the hold removed. With another member as the payee, and
  also after the faults have stopped, seed 26 failed. `scripts/check-guards.sh` has this guard and six others of this page and of `clocks.md`.
