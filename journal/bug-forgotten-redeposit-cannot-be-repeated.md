# Forgotten redeposit cannot be repeated

**Found by** a model that tested the ledger. The README's known issues have the trigger and the effect.

**Cause,** by reading. The repeated deposit is rejected because the wallet is empty.

**Fix.** None is in effect.

**Tests.** The scenario `known/forgotten_redeposit_cannot_be_repeated`, an expected failure.
