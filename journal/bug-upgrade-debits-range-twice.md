# Upgrade debits range twice

**Found by** a model that tested the upgrade. The README's known issues have the trigger and the effect.

**Cause,** by reading. Since e24e5dc, the upgrade appends an event for an amount that later balances already exclude.

**Fix.** None is in effect.

**Tests.** The scenario `known/upgrade_debits_range_twice`, an expected failure.
