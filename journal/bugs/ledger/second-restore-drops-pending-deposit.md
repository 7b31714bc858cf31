# A second restore dropped a pending deposit

**Found by** a model that read the ledger's restore.

**How it showed.** By reading of the contract, a discarded fork's deposit waited for its wallet. After another restore it was never executed.

**Cause.** A view does not list pending transfers, and the restore did not take them from the backup.

**Fix.** It does, unless ids are forgotten, in which case the deposit may already have been executed. Without a backup that has it, it had to be repeated with its id, until [the view listed it](pending-deposits-missing-from-view.md).

**Cost.** None.

**Tests.** `second_restore_keeps_the_pending_deposit_of_its_backup`.

The bug was found only by reading. Once the view listed the deposit, the test passed without this fix. It now restores from a view without that list,
as of data version 5, and fails without the fix: 1,000 is deposited instead of 2,000.
