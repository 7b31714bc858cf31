# A recovered cancellation was reported as scheduled

A model that tested the ledger found it. A scheduled payment was cancelled after a backup. After the restore and a confirmation, it stayed
`queued` until its `process_after`, although the member had recovered the hash. Nothing was paid.

**Cause.** Only the construction of a batch compared queued payments with the recovered hashes, and it examines only due payments.

**Fix.** `fail_payments` compares every payment that is not held. A payment check asks the leader how each id without a payment would fail, and
reports that failed payment as `existing`. That covers the cancellation of an unused id too.

**Cost.** One more hash for each queued payment and scan of the queue, only at a member that has recovered failures. A check takes one more call to the leader.

**Tests.** `confirmed_payment_with_a_recovered_failure_fails_without_a_batch`. The scenario `known/cancelled_payment_reported_scheduled`
covers both.
