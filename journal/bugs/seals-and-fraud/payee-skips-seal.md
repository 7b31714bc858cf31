# A payee lost a payment's id by overtaking a seal

**Found by** a simulator scenario, after an unrelated change had shifted its timing.

**Symptom.** A seal executed a payment that its payer had forgotten. The payee had the only copy of the id, but never returned it.

**Cause.** The seal's header is that payment's only certificate. The payer certified its next header within 50 ms, and the payee merged that from a peer just before the ledger's block arrived.

**Fix.** A payee with a locked payment takes no header beyond a running seal until it has the block that ends the seal, or that block is 2 s overdue.

**Cost.** Such a payee lags on that payer for at most a block interval and 2 s. One that is offline or cut off from the ledger for longer can still miss the seal.

**A payee that misses the seal** reported the payment as a sum. The first guess was that nobody keeps the seal's header, and that the ledger must serve it.
But the payer keeps it as a forgotten head, and sends it with its answer to a receipt query, so the payee completed the receipt. The importer then did not deliver it,
because it skipped every receipt of an earlier generation, which a seal may have omitted. It now delivers one that has the ledger's signature, which proves the execution.

**A payer that is down** was then the only holder of the seal's header, and lost it with a second disk loss. Now every member keeps each seal that executes a batch in its history.
A payee with an uncertified receipt from an earlier generation asks eight random members for that seal, four times per timeout for details. The ledger need not keep anything.

**Tests.** `payer_whose_locks_split_pays_again_after_its_payee_restarts`, `payee_that_is_offline_during_a_seal_keeps_the_forgotten_id` and `payee_that_missed_a_seal_keeps_the_id_while_its_payer_is_down`.
