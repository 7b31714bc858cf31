# Sessions, abstention and the seal

## The problem

Release 0.1.0 had two faults, both reproduced.

- **Frozen funds.** A payer forgot a header that one member had locked, and others locked its next skip. Nothing released a lock, so it never paid
  again. Closing reserved 900,000 of its 1,000,000 for a certificate that did not exist. `fixtures/0.1.0/frozen-funds.tar.xz` holds that state.
- **Two certificates.** A wiped member adopted the locks of q - 1 peers. That restores a vote that is already in a certificate, but not a share that
  a Byzantine aggregator holds in secret. Two members wiped a minute apart gave one Byzantine member of seven two certificates at one index.

No report can restore a forgotten share, so the member must abstain. No member can release a lock alone, so the ledger must decide a split.
The rules were model-checked before they were built. This entry records where the code departs from the model's obvious reading, and why.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How to order heads across seals | The generation is the high 24 bits of the index. Every message, record and comparison that used an index stayed as it was, and old headers are generation 0. | A separate field, with the pair `(generation, index)` in every announcement and request. |
| What a report contains | Only the payer and the generation, 6 bytes. The member sends it once a view shows that the ledger has its head and locks. | Reports with cuts: 200 of 1.2 MB are far more than a 16 MiB block. Reports with digests save one block, but the ledger must then decide from digests which locks are dead. |
| How a seal gets into blocks under spam | An equal share per member of the fraud proofs' lane, which is almost always empty. Larger locks take the member's turn in the checkpoint lane. | Smallest first: slightly smaller spam could starve a large honest lock for the whole closing window, which loses a payment. |
| Receipts for executed batches | The ledger signs the Merkle root of its seal header and that header's parent. Whoever holds the parent builds the receipt from the cut alone. | Serving executed batches from the ledger, which must then keep them. |
| Which block a header names | Its parent's, unless an abstaining member asks for a later one, and never the newest. | Always the newest: every endorser that lags the ledger would refuse, and an outage just after a block could stop a payer. |
| What the ledger validates | The whole batch, with the endorsers' own function. | Only the totals: the ledger's signature would then cover payments that are not in them. |
| Locks that 0.1.0 marked as contested | They still block that member's endorsement, and its report waits for both headers. | Dropping the mark needs to know whether the member was ever rolled back, which takes a scan of its whole history. |

## What it costs

A rolled-back member is absent for the quorum for two blocks. In a network of four, a wiped member and an offline one now stop payments, where 0.1.0
went on unsafely. Five cluster test cases relied on that, and now run the operator's `end-abstention`.

Recovery takes one more certificate. A seal may drop a certified skip and execute the forgotten payment instead, so the member cannot call an id new until a header above the skip is certified.

A header has 21 more bytes.

## Wrong guesses

- I expected that abstention on one payer would affect only that payer. But a member endorses whole bundles, so a Byzantine payer that never names a
  new block takes the abstainers' votes out of every bundle that it joins. Aggregators now bundle such a payer apart. With that rule removed,
  `payer_that_never_ends_an_abstention_delays_nobody_else` fails.
- I left out the model's rule that a member applies only heads of generations that its view shows, because it seemed to matter only for changing
  committees. An independent review by another model found the attack: a payer closes in the block that ends its seal, and shows the seal's header to members
  whose view is one block old. They endorsed the next generation with funds that were already released. Every rule of the model needs a counterpart in the code, also those without a mutation. The model now has that mutation.
- A member's own chain does not reveal a rollback if it has not paid since the copy. Without lock recovery that member would have been less safe than in 0.1.0.
  It now also abstains if a certificate names it as a signer of a header that it has not locked.
- Two scenario tests passed with their guard removed, and a third guard had no scenario. One saw an empty header that was built for another reason, and in the other the locks
  reached the ledger in the same block as the premature reports.

## Gaps that were closed later

**The chain recovered, but the payer did not pay.** With split locks and 30 s blocks, 6 of 8 networks of four members ended with
the next payment held for confirmation. The test restarted every node 90 s after its last fault, and two causes met there:

- The payer requested its seal only when a block arrived, so the request waited a whole block and the seal outlasted those 90 s.
- The payee had the forgotten id only in its leader's memory. After the restart, the seal executed a payment whose id nobody knew. In
  another run a payee's handover had the same effect without any seal.

Fixing the first alone would have hidden the second. The request now goes out at once, and a payee stores the remittances of a
lock after 2 s without a certificate. Our first choice was 5 s, but a partitioned leader hands over at about that time. Storing them
with every lock would log each remittance twice. Ids that are lost within the 2 s still need a confirmation or `kupari reconcile`.

**The migration missed earlier rollbacks.** A snapshot of 0.1.0 shows a rollback only until the next recovery, whereas replaying the
rollback from the log starts an abstention. So siblings with different snapshots could even disagree. The node now scans its history,
which has no index of these entries. The lock floors cannot replace the scan: every recovery raises them, so every member would abstain.

**The check against a missed release is still needed.** A seal with a quorum executes or reserves every certified payment, so the check
looked redundant. A seal that times out can miss one. Without the check, a member with an old view applies that certificate, and the
ledger then rejects its whole checkpoint (`certificate_for_released_funds_does_not_invalidate_a_checkpoint`).

## Not built

- Payers keep one batch in flight, and aggregators bundle only the successor of a head. Endorsers and the ledger handle 16.
- The ledger does not seal a payer that stays offline, so members that were rolled back abstain on it until it returns.
- The model has no epochs and no stolen keys, because the product has neither.
