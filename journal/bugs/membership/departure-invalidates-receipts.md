# A payer's departure made its receipts unverifiable

**Found by** a model that tested joins and departures.

**How it showed.** A payer left, stopped its nodes and got its bond back. `kupari receipt verify` then refused its payees' genuine receipts.

**Cause.** A receipt with an unbonded signer needed an [ancestor path](../../decisions/ancestor-paths.md), which only the payer can supply.

**Fix.** While an epoch is about to expire, each member has the ledger [timestamp the certificates in its history](../../decisions/receipt-timestamps.md). A receipt verifies with that proof too.

**Tests.** The scenario `membership/departure_invalidates_receipts`, `each_receipt_before_the_latest_timestamp_has_a_proof`, `proof_covers_only_the_same_signature_before_the_expiry`.
Two tests that remove a receipt's ancestor path and expect a refusal now remove its timestamp too.
