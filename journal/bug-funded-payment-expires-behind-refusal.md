# Funded payment expires behind refusal

**Found by** a model that tested the queue. The README's known issues have the trigger and the effect.

**Cause,** by reading. Since 70591b2, later payments wait for a refusal's funds check, whatever their expiry.

**Fix.** None is in effect.

**Tests.** The scenario `known/funded_payment_expires_behind_refusal`, an expected failure.
