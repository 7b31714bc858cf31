# An overdue payment was reported as scheduled

**Found by** a model that tested the known limits.

**Symptom.** On a member without links, a run with a date of years ago ended with exit status 0 and "scheduled". Nothing was paid.

**Cause.** `waiting_on` compared `process_after` with the lower bound on the time. A leader that has heard no other clock has a bound near 0.

**Fix.** A payment is scheduled only while it is also ahead of the member's timestamp. The rule for paying it is the same as before.

**Cost.** While the only two clocks disagree, a payment that one of them calls due waits on `earlier_payment`.

**Tests.** The scenario `known/due_payment_reported_scheduled`.
