# Timestamps of certificates

## The problem

An [ancestor path](ancestor-paths.md) comes from the payer, and a payer that has left runs no node. Its payees need a proof that they hold themselves.

## Options

Only the last was built.

| Option | Fault |
|---|---|
| Payees fetch paths when the payer starts closing | It races with the payer's shutdown. |
| The payee countersigns, beside the ledger's totals of the pair | Payer and payee together could then forge an invoice for an auditor. |
| Every node adds each certificate to a tree in its state | It costs each payment a hash, also in a network that never changes. |
| A transaction stores each member's root on the ledger | It needs ledger state, a quota, and a place in the restore. |
| **The ledger signs any root together with its `first_bonded_epoch`, and stores nothing** | Chosen. |

A leaf is a whole certificate, with its aggregate signature. A tree over headers or bundle roots would let a payer timestamp a rival now, and complete its certificate once a key is unbonded.

The rule names the epoch, and not the signers that were unbonded at that time. The latter would let a certificate that a replaced key completes after its expiry get a timestamp, which a later departure would no longer invalidate.

A member timestamps every certificate, not only those of a departing payer. That payer may leave long after another signer's bond has returned.

## Cost

Nothing runs until a handover has retired an epoch. For the following closing window the leader reads the entries that have no timestamp, every ten minutes and outside the protocol thread. It pauses four times as long as it works.
The first scan reads the whole history, including an archive. The history grows by 48 bytes per 64 KiB, and by about 170 bytes per attempt. An export reads one chunk again. No scan of a large history was timed.

## Limits

These receipts have no timestamp, and still need the payer's path:

- those of a member whose leader does not reach the ledger during the closing window after the handover;
- those that a member fetches again after the expiry, because it has lost every disk; and
- files that were exported before the timestamp. Export them again.
