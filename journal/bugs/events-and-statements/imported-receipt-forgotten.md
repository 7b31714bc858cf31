# An imported receipt got 202 and was stored nowhere

**Found by** two models, one that tested seals and one that reviewed the protocol.

**How it showed.** A payee imported the receipt of a hidden certificate during a partition of 3 s. It got 202, but the payment never reached its feed
and never settled. With honest members only, a payee that returned after its payer had left imported a receipt, and still got only `payment.missing_range`.

**Cause.** An import broadcast the certificate once, and kept the remittances in the leader's memory for a batch that a merge never brings.

**Fix.** The receipt goes into the replicated state before the answer, and `leader/imports.rs` works from there:

- While the cut lacks the batch, it repeats the certificate, at most 16 s apart.
- Receipts that add up to everything that the feed lacks of their payer are delivered as `payment.received`.
- Any other waits until the feed has passed its batch, and then adds its details. Delivering it at once could hide an earlier payment.

Answering 503 without a quorum would not have been enough: a link can be down before the node knows it, and the leader can fail after the answer.

A receipt has only part of its batch, so it cannot give that batch to a seal. If a seal times out without any endorser, an import is refused
where the cut shows the omission, and a receipt that was already waiting is dropped with an error in the log.

**Cost.** One log write per import, two new records, and at most 16 MiB in the state.

**Tests.** `leader/imports/tests.rs`, and in `tests/scenarios`: `seals/repro_accepted_receipt_never_settles.py`,
`seals/repro_imported_receipt_discarded.py` and `review/repro_imported_receipt_forgotten.py`.
