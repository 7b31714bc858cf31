# One payment had valid receipts for two invoices

A model that reviewed the code found it. A dishonest payer put two leaves for one payee into a batch's remittance tree. `kupari receipt verify` and the
payee's node accepted both receipts.

## Cause

A path was accepted at any leaf. Likewise, a leaf with fewer remittances than payments matched several ranges of chunks, each with another pairing.

## Fix

New headers name the indexed layout. A payee's leaf is at its id modulo the leaf count, which the root commits to, and it names the first chunk of its payments.
The payer takes the least leaf count without a collision, so a batch to one payee still has one leaf.

Old headers keep their encoding, and their receipts verify. A batch in the old layout may be in flight at the upgrade, so a member endorses that layout up to the
first header of each payer that it locks in this release, and one further if that has the old layout. Two quorums share an honest member, so a payer gets at most two more such batches certified, and on a new
network none. A payee also rejects the import of a receipt whose texts differ from those in its history.

What remains: a receipt from before the upgrade cannot be made unique. And a seal executes a batch in the old layout that its payer submits to the ledger, because
the ledger cannot tell it from one that was certified before the upgrade.

On an upgraded network the ledger must execute such a batch: its certificate may be hidden, and a quorum of reports may include only one honest endorser, who looks like the
payer's accomplice. A verifier that refused its remittances would take the ids from an honest payer's batch in flight. A new network forbids the layout
by [its genesis version](../../decisions/confirmed-genesis.md).

A stricter verifier was tried too. In the old layout an honest leaf's index is the number of lower payees, which a receipt shows if it has the batch's first chunk. Requiring
that passes the scenario. But after 32 payments to a lower payee, a unit test again verified two leaves. Refusing every receipt without the first chunk also refused
the only leaf of an honest batch. No verifier can do better, because it sees the other leaves and chunks only as hashes: each of the two receipts could be from an honest
batch, whose receipts must stay valid. The check was first dropped for that reason. It was added with format 3, because it does protect the receipts of
batches with up to 32 payments. The rest is [outside the model](../../decisions/fault-model.md), with that unit test as an expected failure.

A header of [format 3](../../decisions/header-format-3.md) has one provable payment per sequence number, and no older header is valid above it. So an honest upgrade, or any seal,
ends the fault for a payer's later batches.

## Cost

Earlier releases cannot verify new receipts. The tree of a batch with several payees may have unused leaves, which lengthens its paths. The state has 10 more bytes per payer.

## Tests

`indexed_layout_admits_one_leaf_and_one_range_of_chunks`, `sorted_layout_admits_one_leaf_beyond_the_first_chunk`, and the scenarios `review/sealed_batch_has_two_receipts`, `review/two_receipts_for_one_payment`, also with `--sorted`, and
`known/receipts_across_upgrade`.
