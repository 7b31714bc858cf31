# Low payment overtakes blocked high

**Found by** a model that tested the queue. The README's known issues have the trigger and the effect.

**Cause,** by reading. Since 70591b2, a blocked payment reserves no funds in `scan_queue`.

**Fix.** None is in effect.

**Tests.** The scenario `known/low_payment_overtakes_blocked_high`, an expected failure.
