# A seal moves a pending payment back to the queue

**Found by** a model that compared the documents with the promise that a status never moves backwards.

**How it showed.** A payer signed a payment while it reached neither the ledger nor another member, and its chain was sealed. The payment went from `pending` to
`queued`, and could then be cancelled. No money is lost.

**Cause.** A seal cannot wait for a payer that is cut off, and `finish_pending_batch` treats the omitted payments like any queued ones.

**Fix.** The state keeps the queue indexes and sequence numbers of omitted payments. Views, the balance and the status count them as `pending`,
`decide_failure` fails them only as `account_closed`, and the next batch consists of them. Their sequence numbers must still change.
A record turns this on, because the logs of earlier versions must replay to the same balance alerts.

**What remains.** A rollback holds them like any restored payment. If a restore of the ledger reverts their funds, they are queued again, because a
pending payment without funds could be neither paid nor cancelled.

**Cost.** One field and two records in data version 6. An omitted payment is paid even after its expiry, like any pending one.

**Tests.** The scenario `known/seal_moves_status_backwards`, and the two `omitted_payment_*` tests of the batch builder. The simulator's checker no
longer excuses this for an intact member.
