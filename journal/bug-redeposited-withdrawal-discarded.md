# A payment that spends a redeposited withdrawal does not settle after a restore (open)

**Found by** a model that tested the ledger's restore.

**How it showed.** A discarded fork had a matured withdrawal, a deposit of that money, and a payment that spent it. The payment stayed saved and never settled.

**Cause.** The pending deposit waits for the wallet, and the wallet for the withdrawal to mature. The only head with the withdrawal is insolvent without the deposit.

**Possible fix.** Count a pending deposit toward the outflow limit, up to the head's unmatured withdrawals. The watcher omits an insolvent head from its
checkpoints, so the view would have to show pending deposits, which changes a stored type. That has not been tried.

**Tests.** The scenario `restore_discards_redeposited_withdrawal`, which fails.
