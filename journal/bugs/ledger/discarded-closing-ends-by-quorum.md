# A quorum ended the seal of a discarded fork's closing

**Found by** a model that read the ledger's restore.

**How it showed.** By reading of the contract, a discarded seal had saved a payment whose lock only one member held. The repeated seal ended without that member,
and released the amount to the payer.

**Cause.** Only the seals of the restored block counted as interrupted, not those that a discarded fork's closing or slashing starts.

**Fix.** Those count too.

**Cost.** Such a seal needs every member's report, or else the closing window.

**Tests.** `closing_of_a_discarded_fork_waits_for_the_only_holder_of_its_lock`.

The bug was found only by reading. Without the fix the test fails, because the seal has ended when the lock arrives.
