# Final blocks, and one restore for the loss of both copies

## The problem

The [first restore](ledger-restore.md) rebuilt the ledger from a view alone, and then merged whatever forks turned up. So every rule of the contract had a case
for a missing cut, a repeated seal or a deferred deposit, and members reverted events. Thirteen known issues came from that.
With the [mirror](ledger-mirror.md), one lost disk loses no block. What remains is the loss of both, which must never give a wrong balance silently.

## Options

Only the last was built. The others were rejected by argument.

| Option | Verdict |
|---|---|
| A new genesis from the latest view | The network id changes, so receipts, histories and payment ids are lost. |
| Collect the members' data directories or exported files | 200 firms would have to act, and a stale copy looks like a current one. |
| Keep the restore from a view alone, without merging | The missing cut and the repeated seals stay in every rule. |
| Listen in place of the ledger until the nodes have sent a view and a sufficient cut | Chosen. The result is an ordinary state, and the command keeps its name. |

## The rules, and why

- **The cut** is the greatest solvent one among all presented heads. No single member's cut need be valid, because it may spend a payment that a seal has omitted.
  It must have every matured flow and every ended seal. It need not have every accepted head, because one may have been shown only to the ledger.
- **Ended seals are never repeated.** Nodes therefore store the accepted cut after every seal. Before, they skipped seals without a payment.
- **A seal under way** restarts in a new generation, so that no old report counts, and needs every report or a whole window.
- **A late view is discarded.** Halting on it would let one dishonest member withhold a view and stop every restored ledger. Each restore has an epoch,
  which is its time, and a chain supersedes every view with a lower one. A list of discarded runs would not do, because a late view may be of an unknown run.
- **The late member waits** until the chain has the effects of its block, instead of reverting them. While it waits, its watcher sees no block. A first design
  therefore lost the outcome of a seal that only this member held, so it now submits its cut after each block that it refuses.
- **Statement numbers continue.** Skipping numbers would need the unknown count of lost settlements. Sums are cumulative, so a late member's statement remains a valid opening.
  The check that discards a statement whose successor has a smaller sum stays as a guard.
- **The first block waits for a quorum** that has no block. A command-line flag for a new network would stay in the service's unit. A file is lost with the disk.

## Data of earlier versions

Refusing to upgrade an unfinished restore would strand a ledger whose deferred deposit is never funded. So the first start restores it again by the new procedure.
Views keep their old optional fields, only because signatures cover them.

## What was given up

A fork's deposits and credits must be repeated by their senders. A restore no longer takes the unsigned views of 0.1.0, so that upgrade needs the ledger's latest directory.
