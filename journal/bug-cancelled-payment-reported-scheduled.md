# A recovered cancellation was reported as scheduled

A model that tested the ledger found it. A scheduled payment was cancelled after a backup. After the restore and a confirmation, it stayed
`queued` until its `process_after`, although the member had recovered the hash. Nothing was paid.

**Cause.** Only the construction of a batch compared queued payments with the recovered hashes, and it examines only due payments.

**Fix.** `fail_payments` compares every payment that is not held. A payment check still reports a cancelled id that has no payment in the history as new.

**Cost.** One more hash for each queued payment and scan of the queue, only at a member that has recovered failures.

**Tests.** `confirmed_payment_with_a_recovered_failure_fails_without_a_batch`. The scenario `known/cancelled_payment_reported_scheduled` is an
expected failure because of the check.
