# A payee lost a payment's id by overtaking a seal

**Found by** a simulator scenario, after an unrelated change had shifted its timing.

**Symptom.** A seal executed a payment that its payer had forgotten. The payee had the only copy of the id, but never returned it.

**Cause.** The seal's header is that payment's only certificate. The payer certified its next header within 50 ms, and the payee merged that from a peer just before the ledger's block arrived.

**Fix.** A payee with a locked payment takes no header beyond a running seal until it has the block that ends the seal, or that block is 2 s overdue.

**Cost.** Such a payee lags on that payer for at most a block interval and 2 s. One that is offline or cut off from the ledger for longer can still miss the seal, and gets the payment as a sum.

**Test.** `payer_whose_locks_split_pays_again_after_its_payee_restarts`.

**Expected failures.** `payee_that_is_offline_during_a_seal_keeps_the_forgotten_id` shows the offline payee.
