# An executed deposit was reported as rejected

**Found by** a model that checked a record of clients' requests.

**How it showed.** During a key replacement, the repeat of an executed deposit got a permanent `deposit_rejected`.

**Cause.** Every permanent error of the ledger became that code, also one about the node's key.

**Fix.** Only a block's rejection of the deposit itself does. Every other error is a 503.

**Cost.** None.

**Tests.** `record/executed_deposit_reported_rejected`.
