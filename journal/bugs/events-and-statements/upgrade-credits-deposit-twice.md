# The upgrade from 0.1.0 credited earlier deposits again

**Found by** the model that wrote the [feed corrections](upgrade-debits-range-twice.md).

**How it showed.** A client read its balance and cursor under 0.1.0, after a deposit of 777. The upgrade appended an `account.deposited` for it, so the client
was 777 above `saved_minor`.

**Cause.** A migrated view [counted as having no reported change](account-total-after-upgrade.md), although balances had included its changes.

**Fix.** That exception is removed. The changes that 0.1.0 had observed get a `feed.corrected`, like its other omissions. Later ones get their own events.

**Cost.** After a rollback to before such a deposit, it returns as `account.deposited`. The documented counting covers that.

**Tests.** The scenario `known/upgrade_credits_deposit_twice`. `account_total_after_upgrade` now adds the corrections, as the definition of `total_minor` does.
