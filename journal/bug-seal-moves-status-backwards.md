# A seal moves a pending payment back to the queue

**Found by** a model that compared the documents with the promise that a status never moves backwards.

**How it showed.** A payer signed a payment while it reached neither the ledger nor another member, and its chain was sealed. The payment went from `pending` to
`queued`, and could then be cancelled. No money is lost.

**Cause.** A seal cannot wait for a payer that is cut off, and `finish_pending_batch` treats the omitted payments like any queued ones.

**Fix.** None yet, although one exists. The state would keep the queue indexes and sequence numbers of omitted payments. Views would show them as `pending`,
`decide_failure` would fail them only as `account_closed`, and the next batch would consist of them. A rollback would clear that map. Their sequence numbers must still change.

**Tests.** The scenario `known/seal_moves_status_backwards`, an expected failure.
