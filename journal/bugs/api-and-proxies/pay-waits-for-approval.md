# `kupari pay` waited 2 s for a payment that needs an approval

**Found by** a model that tested the clients.

**Symptom.** The command took 2 s to say that another token must approve the payment.

**Cause.** Its first request waited for a final status, unless the command's own options deferred the payment.

**Fix.** The first request never waits.

**Cost.** One more request for each single payment.

**Tests.** The scenario `review/scheduling_waits_for_final_status --approval`.
