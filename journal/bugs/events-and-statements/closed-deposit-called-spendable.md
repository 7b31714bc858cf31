# A deposit to a closed account was called spendable

**Found by** a model that read the commands.

**How it showed.** `kupari deposit` printed "is spendable", although a closing or closed account pays nothing.

**Cause.** The text was constant.

**Fix.** The command reads the account's status after the deposit. The ledger still accepts it, because it can fund payments that were saved earlier.

**Cost.** One more read of the view.

**Tests.** `deposit_is_called_spendable_only_while_the_account_is_active`.
