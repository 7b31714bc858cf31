# A backup of a discarded fork made one deposit id move funds twice

**Found by** a model that tested the ledger.

**How it showed.** A restore split a discarded deposit of 5,000.00, and the ledger was backed up. That chain lost a later restore, which started from this backup.
Then 9,000.00 left the wallet for the one deposit, or 10,000.00 if the winning chain had it whole.

**Cause.** A restore copied the backup's pending transfers even if the backup was of another chain. A part or a remainder then arrived without the rest of its deposit,
so the totals no longer showed that the fork's deposit was the same one.

**Fix.** Only an ancestor's pending transfers are copied. The backup's view, or a later one of its fork, is a candidate of the restore, so `discard_fork` adds the deposit as a whole.

**Cost.** None, after the fix of [a regression](fork-backup-drops-pending-deposit.md) with views of data version 5.

**Tests.** The scenario `known/fork_backup_repeats_split_deposit`, also with `--pending-part`.
