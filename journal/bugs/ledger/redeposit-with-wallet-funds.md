# A redeposit that included other wallet funds did not settle

**Found by** a model that tested the ledger and storage fixes.

**How it showed.** A discarded fork had one deposit of a withdrawal and other wallet funds. The payment that spent it stayed saved and never settled.

**Cause.** The watcher bounded a pending deposit by the unmatured withdrawals alone, so it never submitted the head.

**Fix.** For a payer with unmatured withdrawals, the bound includes the wallet.

**Cost.** More heads without a pending deposit qualify. The ledger rejects such a checkpoint as a whole, with the redeposits of other payers in it.

**Tests.** The scenario `known/redeposit_with_wallet_funds_never_settles`.
