# A payee with only an imported receipt cannot settle alone

**Found by** a model that read the promises against the code.

**How it shows.** A payee that was cut off imports a receipt, and every other member stops. `kupari settle` says that it lacks the payment.

**Cause.** A checkpoint has a payer's head with its totals to all payees, and the heads that fund it. A receipt has one row, and by design reveals no other.

**Not fixed.** The ledger would have to credit a row without the rest of its head, and so without knowing that the payer is solvent. The incoming payments that fund it are in no receipt, so crediting it could create money. Within the fault model, more than f honest endorsers hold the batch, and any of them settles it.

**Test.** `record/imported_receipt_needs_an_endorser_to_settle`, an expected failure.
