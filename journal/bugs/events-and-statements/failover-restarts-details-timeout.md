# A failover restarts the timeout for a payer's details (open)

**Found by** a model that read `backfill.rs`. Another reproduced it on real processes.

**Symptom.** With its payer down, a payee reported `payment.missing_range` after 60 s. With a failover after 40 s, it took 100 s. The sum was right, and the money is in the balance meanwhile.

**Cause.** The start of the timeout is in the leader's memory, on its monotonic clock.

**Why it is open.** A fix needs a new record of the time that each fetch has waited. A start on the wall clock would also count the time in which no node asked,
and so report a range for an honest payer after any long outage. The bug only delays an event, so the format was left unchanged.

**Test.** The expected failure `failover_does_not_restart_the_timeout_for_details`.
