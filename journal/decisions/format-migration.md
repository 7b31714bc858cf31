# The migration to headers with rows and ancestors

This design is model-checked and built, except for the ledger's countersignature of old certificates.

## The problem

The next header format has rows, a trie of totals and a root of its ancestors, and certificates will name an [epoch](committee-handover.md).
At the upgrade, any payer may have a lock or a hidden certificate in the old format. None may be lost, and no honest payer should need a seal or be slashed.

## The rules

- The migration is one coordinated restart. Members keep their locks, their abstentions, and the seals that they have seen start. The ledger keeps each seal's candidates, reports and deadline, and each reserve. No handover starts before it.
- Old headers keep their encoding, digest and signature, and old heads keep their dense digest of the totals.
- Old certificates belong to epoch 0, and retire and expire with it. A reserve from before the migration takes claims from epoch 0 on.
- An old-format header is valid in every epoch, for members and for seals, but only on an old-format parent.
- **The empty chain counts as an old-format parent for the accounts of the genesis file, and for no other.**
- **A payer first finishes the old-format header that it has signed, byte for byte.** It never encodes that batch again.
- The first new-format header is a skip or a seal, so no session has both formats. Its only ancestor is its parent.

Two more rules come from reading the code, and are not modelled.

- **Old-format headers are validated with the old constants for ever**: the genesis member count for the dense totals and the withdrawal's payee, 32,768 payments per batch, and 8,912,896 sequence numbers per seal.
  Today the last is derived from the batch limit, which the new format raises.
- **Old receipts have no ancestor path**, because the first new header commits only to its parent. A receipt needs such a path once a key of its committee is unbonded, so nearly all old receipts would stop verifying.
  Instead, the ledger countersigns the certificate of an old-format header on request, as long as its epoch has not expired. Without that signature, a verifier says how many signers are unbonded. No money depends on this.

## What was wrong with the first draft

The search found no double spend and no lost payment in the draft. It confirmed three cases that the draft left open.

| Hole | Trace | Result | Rule |
|---|---|---|---|
| A chain's first header has no parent | A payer has signed its opening skip, and the network migrates. Nobody may endorse that skip. | The payer needs a seal | `EmptyChainIsOldFormat` |
| The simple fix allows every empty chain | A new account opens with an old-format header. | It escapes its limits, and commits to no ancestors | `OldHeaderNeedsOldParent` |
| The payer could start with its new skip | One member locks the old header. After the migration, another locks the skip at the same index. | The locks split, and the payer needs a seal | `PayerFinishesOldHeader` |

## The model

`handover/migration.rs` extends the model of handovers, so it checks the same properties. It also checks that the honest members alone can certify an honest payer's first new header from every state.
`cargo test -p kupari-models handover -- --nocapture` prints each search and trace. Each of the 13 rules has a mutation that fails.

| Configuration | States |
|---|---|
| An honest or a rolled-back payer, two members and a handover | 4,485 and 5,115 |
| A Byzantine payer, four members, a seal and a rollback | 1,678 |
| A Byzantine payer, two handovers and an unbonded key | 37,815 |
| Mixed formats, and a new account | 2,327 and 866 |
| On request: four members and a handover, with a Byzantine or an honest payer | 618,746 and 260,978 |

A format is one bit of a header, so encodings, digests, deltas, receipts and the headers of 0.1.0 are not modelled. All members migrate in one step.
