# A dissolution made receipts unverifiable

**Found by** a model that tested the [fix for departed payers](departure-invalidates-receipts.md).

**How it showed.** After a dissolution had returned the bonds and the payer had stopped its node, the receipt of a settled payment no longer verified.

**Cause.** The node had the ledger's timestamp, but exported it only for a retired epoch. A dissolution retires none.

**Fix.** A node of a dissolved network exports the timestamp for every epoch.

**Test.** `membership/dissolution_invalidates_receipts`.

A model that followed the manual then found a second cause. The timestamps started only after the dissolution's seals, when the manual lets a firm stop its nodes. They now start with the dissolution, as `membership/receipt_unprovable_after_dissolution_as_documented` shows.
