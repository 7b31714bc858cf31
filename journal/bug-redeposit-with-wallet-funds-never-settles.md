# Redeposit with wallet funds never settles

**Found by** a model that tested the ledger. The README's known issues have the trigger and the effect.

**Cause,** by reading. The watcher counts only unmatured withdrawals, and not the wallet.

**Fix.** None is in effect.

**Tests.** The scenario `known/redeposit_with_wallet_funds_never_settles`, an expected failure.
