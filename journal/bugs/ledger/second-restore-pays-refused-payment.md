# A second restore paid a refused payment

**Found by** a model that tested the latest fixes of the ledger.

**How it showed.** The restore was repeated on the intact directory while a closed member's [seal was being repeated](reseal-executes-refused-payment.md). That seal then paid a payment that was refused as `account_closed`.

**Cause.** The second restore marked every seal as interrupted, which removed its maximum outflow.

**Fix.** A seal with a maximum outflow is not marked, because no lost block can have saved a payment above it.

A view did not have that maximum, so a second disk loss during the repeated seal still removed it. The signed view now lists it in `max_seal_outflows`.

**Cost.** The view has a new optional field, of 18 bytes per closed account, while such seals run. Other views keep their encoding. A ledger that starts with a view that has an
optional field sends it whole, because an earlier version may have published that block without the field.

**Tests.** The scenario `known/reseal_executes_refused_payment`, with `--second-restore` and with `--second-disk-loss`.
