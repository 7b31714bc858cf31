# A scheduled payment reserved the balance after a start with a fast clock

The [interval clock](../../decisions/interval-clock.md) has since replaced this mechanism, with its limits and most of its scenarios.

**Found by** a model that tested [the fix for reservations](../payment-queue/failover-drops-reservation.md).

**How it showed.** A node ran three hours ahead, and restarted with the correct clock. A funded payment then waited for one that was due in two hours.

**Cause.** The new leader took the time of the last record for that of the last scan, and kept the reservation until the payment was due.

**Fix.** A scan drops the claim of a payment that is certainly not due.

**Cost.** None known.

**Tests.** `known/fast_clock_reserves_scheduled_funds`.
