# A restore dropped the pending deposit of a fork of data version 5

**Found by** the model that fixed [the repeated split deposit](fork-backup-repeats-split-deposit.md). That fix caused it.

**How it showed.** Version 5 ran a fork with a pending deposit of 5,000.00, and was backed up before its last block. After the upgrade, a restore from that backup discarded
the fork. `deposited_minor` ended at 1,400,000 instead of 1,900,000.

**Cause.** The fork's later view replaced the backup's as a candidate, and a view of version 5 lists no pending deposits.

**Fix.** If the backup is a discarded block of a fork whose view lists none, `complete_fork` lists the backup's, except those that the fork has executed.
`discard_fork` then matches them with the winning chain's deposits, as for any view. Such a fork has not executed only a part: version 5 splits no deposit, and version 6 lists the remainder.

**Cost.** If the fork has more than 1,024 transfers after the backup, an unlisted one may be that deposit, so it is not added. That restore already
demands a later backup, or `--forget-ids` and a repeat of the fork's transfers.

**Tests.** `pending_deposit_in_the_backup_of_a_discarded_fork_is_executed_once`.
