# Payments to a silent payee could neither expire nor be cancelled

**Found by** a model that tested the known limits.

**Symptom.** After a rollback, a payee with one forgotten payment of 0.01 never answered. Every payment to it stayed queued for good, also after
`reconcile`, and 250,000 of them made the member reject funded payments to others.

**Cause.** No payment to such a payee could fail, because it might be a retry that the payee's receipt would replace.

**Fix.** Only a payment that fits the forgotten sum can be a retry, so only its failure is deferred, and only until the operator reconciles.
After that it fails as `possible_duplicate` when it expires or is cancelled. No payment to that payee is batched until it answers.

**Cost.** Such a refusal turns into `saved` if the payee later returns that id, as for any `possible_duplicate`.

**Tests.** `possible_retry_to_a_silent_payee_fails_as_a_possible_duplicate_after_the_reconciliation`, and the scenario `known/silent_payee_blocks_queue`.
