# Receipts whose signers have no bond

## The problem

A departed member's key may sign anything once its bond has returned. With one such key, a payer can complete the certificate of a rival header that was one share short, and show a receipt for a payment that was never saved.
The proof of settlement did not help, because it compares indexes and not digests. Each header commits to its ancestors, but nobody kept the digests that a path needs: the history has only headers with payments, and the ledger only heads.

## Options

None but the last was built. The sizes are estimates for 300 members at the peak load, with ten headers per payer and second.

| Option | Cost | Fault |
|---|---|---|
| Every member or the ledger keeps all digests | 8 GB a day | Too large. |
| The payee stores a path with each receipt | 160 to 480 bytes per receipt | That about doubles the history, and every catch-up by a merge leaves a gap. |
| The ledger signs the pair's settled totals | Nothing, because it has them | It proves that the money moved, but not for which invoice. |
| Each member has the ledger timestamp a root of its history | A new transaction, and a tree over the history | It needs no payer, but receipts that return after a loss of all disks have no timestamp. |
| The payer keeps its digests, and serves paths | 32 bytes per own header and the peaks, at most 33 MB a day | Chosen. A payee depends on the payer. |

The payer is the one who can forge, so it should bear the proof. A payee's receipt without a path still has a valid certificate, and `--trust-former-members` accepts it.

## Finding a path without the whole tree

The peaks before a leaf are its left siblings. A right sibling is the last leaf below it, merged with the lowest peaks before that leaf. So every node of a path follows from one leaf and the peaks before it.
The history stores runs of 128 digests with their first peaks, and a path takes one lookup per level. A run also ends at a seal or a rollback, and the next starts from the peaks of the new head.
A lost digest breaks only the paths that need that very leaf.

## Payments from before format version 9

No digests were kept for these, so their receipts [stopped verifying](../bugs/upgrades/earlier-receipts-need-a-path.md) once a signer had left. The existing data cannot supply a path:

- The payer's history lacks its skips and empty headers. The next header names one of them, but two in a row lose a digest, and with it every path under the same peak.
- A chain of `previous` digests up to the settled head needs whole headers, so it breaks at each skip. For a busy payer it also has megabytes.
- The ledger's totals and seals fix sums and indexes, which a rival header can share.

So a genuine receipt of that time cannot be told from a forged one, and one of two promises has to give. Certificates of epochs that started before the activation keep exactly the guarantee of version 8.
The epoch is the boundary, because honest endorsers sign it. A header's block height is chosen by the payer. A handover at the activation would end that epoch at once, but was left out: its effect on a loaded network of 300 is not measured.

## Limits

- A payer that has left has usually stopped its nodes. Export its receipts with `--settled` before that. Fetching the paths when it starts closing would race with it: it may stop five blocks later, and by the estimates above a busy payer has 12 GB of digests a year, which each payee would need. That would pass a small test, and fail in use.
  The timestamp in the table above is the fix, for earlier payments too, because a payee has a whole closing window before the bond returns. It was [built later](receipt-timestamps.md).
- An offline verifier knows only the unbonded keys in the receipt's own roster, or in a roster file. Without a recent file it must look for `ancestry_proven` itself.
- A replaced node key did not count as unbonded, until [the roster said when its epochs expire](../bugs/membership/replaced-key-forges-receipts.md).
- Headers of format 1 or 2 commit to no ancestors, and the ledger keeps no settled head of a light account.
