# Checkpoints that span several blocks

This design is model-checked. We built [a simpler one](light-accounts-in-members.md), without deltas, slots or postponed deadlines.

## The problem

With 50,000 accounts a checkpoint no longer fits a block. It cannot be split by payer, because two payers that fund each other are solvent only together.
So the ledger must take it as a whole and publish it over many blocks, while seals end and deadlines pass. A lone honest member must still settle every payment that it holds.

## The rules

### Deltas

- Each total stores, unhashed, the index of the head with which it last changed locally. A **delta** is a head with the totals that changed after a base index.
- A receiver skips the heads that it has reached. It checks each other head's certificate and totals root, that no total shrinks, and the solvency of **the payers whose heads move**.
- If the root does not match, the receiver requests all totals of that payer. They replace its own, and each gets the new head's index.
- A member merges the ledger's accepted heads without checking certificates, growth **or solvency**. It always checks the root.

### Uploads

- An **upload** is a node's whole cut, as deltas against the accepted cut, followed by transactions. It has **every lock of a running seal that the node's view does not show, however small**,
  and any other transaction that exceeds the seal lane. The node also keeps sending small locks in that lane.
- **Each node** of a member has one **slot** on the ledger's disk, so a member has at most three. A former member keeps its slots until its bond returns. `kupari settle --config` uses the slot of that node.
- An upload is **complete** once it is as durable as a block, on the ledger and on its mirror. Only then does the ledger acknowledge it.
- **A slot is always writable**, also while the node's previous upload is being published. A complete upload atomically replaces the one that waits. An incomplete one changes nothing and delays nothing.
- A node stores its upload until a view shows the result. In a replacement it **keeps a payer's earlier head and locks** if the new head is of a seal that is due or has ended,
  or is insolvent without the unaccepted payments of such seals, directly or through other payers.

### Rounds

When no round runs and a slot is occupied, the ledger starts a **round**, which takes all complete uploads and empties their slots.

1. The round's cut starts as the accepted cut. The ledger merges the uploads into it one at a time, in arrival order.
2. It skips the heads that this cut has reached. An invalid certificate or root, or a shrinking total, rejects only that upload.
3. **Before it takes the next upload**, it resets each insolvent payer to the head that it had before this upload, and repeats that until all are solvent. Insolvency rejects nothing.
4. It stores the cut and the transactions durably, and publishes them in consecutive blocks. A restart continues after the last published block.
5. The block with the cut's last part accepts the whole cut atomically. That is a merge: a head that the seal lane or a seal has advanced meanwhile stays.
6. The transactions are executed after that, and the block with the last one ends the round. A sender's [key](owner-keys.md) is checked at execution.

### Deadlines

- A deadline of a seal or a [demand](demanded-seals.md) is **due** once its height is reached. **No deadline passes during a round.**
- A due deadline passes at the end of the first round that started after it became due, before the next round starts. It passes earlier if no round runs and all slots are empty.
  So it waits for at most two rounds, whatever is uploaded later.
- A quorum of reports ends a seal at any time, also during a round. Such a seal omits no certified payment, so the round's cut stays solvent.

## What was wrong with the first draft

The draft gave each member one waiting upload, which had only the transactions that exceed the seal lane. The ledger merged all uploads as they arrived, and omitted insolvent payers from the merged cut.
In the traces, A pays B. B pays C from its own deposit (B1), and then withdraws A's money (B2). C withdraws B's money.

| Hole | Trace | Result | Rule |
|---|---|---|---|
| Small locks were not in the upload | C closes. The node uploads B1, and sends C's lock in the seal lane, which drops it as unfunded. The deadline becomes due. The last block accepts B1 and passes the deadline. | A saved payment is lost | `UploadCarriesSmallLocks` |
| A member's own upload blocked its next one | The node uploads its cut, saves a payment of A, and is refused a second upload. A closes, and the deadline becomes due. It passes with the first upload's end. | A saved payment is lost. With a demand's 20 blocks, an honest payer is sealed | `SlotIsAlwaysWritable` |
| Omission followed the merge | A's seal omits its payment. The node uploads B1 and a Byzantine member uploads B2. The merged cut has B2, which is insolvent, so B1 is omitted too. | A Byzantine member cancels an honest upload | `OmissionPrecedesMerge` |
| Accepted heads still needed a solvent result | A's seal omits its payment after a member has applied B2. The merge makes B insolvent. | The member never follows the ledger again | `AcceptedCutSkipsSolvencyCheck` |
| Every delta needed a wholly solvent result | The same, and then an unrelated payer pays. | The member applies no payment | `SolvencyCheckCoversMovedPayersOnly` |

Making the slot replaceable opened two more holes. A stale node replaced its sibling's upload, so slots are per node. And the search refuted our first corrected rules:
after A's seal had omitted its payment, the node replaced B1 by the insolvent B2, and neither settled (`ReplacementKeepsFundedHeads`). The holes in the table were suspected from reading, and confirmed by the search.

A queue in which a replacement keeps its position was rejected without a model, because repeated replacements would postpone a deadline for ever.

## The model

`cargo test -p kupari-models uploads -- --nocapture` prints each search and trace. Add `--ignored` for the larger ones. Each of the 23 rules in `uploads/rules.rs` has a mutation that fails.
The model checks solvency, that payouts never exceed deposits, that everything sent before a deadline settles, that a member can follow the ledger, and that no cycle of blocks postpones a due deadline.

| Configuration | States |
|---|---|
| One node, two closing payers | 146,613 |
| The same, with payers that fund each other | 43,829 |
| The same, with an independent payer | 106,347 |
| A Byzantine sender, one closing payer, each of the first two workloads | 262,924 and 39,221 |
| Two nodes, one closing payer | 115,191 |
| On request: a Byzantine sender and two closing payers, both workloads | 3,822,622 and 1,815,547 |
| On request: three closing payers, both workloads | 12,499,824 and 5,043,550 |
| On request: two nodes and a Byzantine sender | 6,579,932 |
| Two nodes, a Byzantine sender and three closing payers | Stopped after 170 s without a result, and removed |

It has three payers, five payments, and one Byzantine sender for all. Every seal closes its account. It has no forks, later deposits, later generations or retiring epochs, and only one hop of deltas.
A node builds and completes an upload in one step, with a current view. If a deadline becomes due during that transfer, a replacement can still lose a head, but only of a payer that spends an omitted payment.

Sizes are not modelled. The builder must bound an upload by the accounts' limits, and reserve disk for two uploads per slot. A seal whose locks need an upload takes up to two rounds instead of three blocks.
