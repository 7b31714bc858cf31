# A second restore paid a refused payment

**Found by** a model that tested the latest fixes of the ledger.

**How it showed.** The restore was repeated on the intact directory while a closed member's [seal was being repeated](bug-reseal-executes-refused-payment.md). That seal then paid a payment that was refused as `account_closed`.

**Cause.** The second restore marked every seal as interrupted, which removed its maximum outflow.

**Fix.** A seal with a maximum outflow is not marked, because no lost block can have saved a payment above it.

**Cost.** None.

**Tests.** The scenario `known/reseal_executes_refused_payment --second-restore`.

**What remains.** A view does not have that maximum, so a second disk loss during the repeated seal still removes it. A fix needs a new field in the signed view, and was not attempted. The same scenario with `--second-disk-loss` is an expected failure.
