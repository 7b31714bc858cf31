# After a restore, refunds exceed their original, or a valid one is refused

**Found by** two models, which tested the API and checked a record of clients' requests.

**Symptom.** A payment was refunded twice in full: when a repeat arrived just as the first refund was recovered, and when the payee had been reconciled and then returned. In the same window, a valid refund got a permanent 400.

**Cause.** The limit asked the working state whether the recovery was over, and read the refunds from the committed history, which is one commit behind. It also took a reconciliation for the end of the recovery.

**Fix.** The limit is known only if neither state may still recover a payment to that payee, reconciled or not. The original is unknown only if neither may still recover one from it.
The confirmation of a refund applies the limit again, because a requeued one was invisible while others were accepted. A restored refund whose cancellation was recovered no longer counts.

**Cost.** A refund to a reconciled payee that is still silent gets 503. It was queued before, but could not be paid either.

**Tests.** `refund_waits_for_the_commit_of_a_recovered_one_and_is_checked_again_at_its_confirmation`, `controls/repro_refunds_exceed_original_after_reconcile.py`, and in `record/`:
`repro_refunds_exceed_original_after_restore.py`, `repro_recovered_refund_is_not_counted.py` and `repro_valid_refund_rejected_after_restore.py`.
