# A restore lost the earlier transfers of a discarded fork

**Found by** a model that tested the ledger's restore.

**How it showed.** A discarded fork had 1,100 credits. The restore executed 1,024 again, and printed that it had kept the fork's transfers.

**Cause.** It read only `recent_transfers` of the fork's view.

**Fix.** It also takes the fork's transfers from the data directory. If some are still missing, it fails before it changes anything, unless it gets
`--forget-ids`, and then prints their number. No node has them, so they must be repeated with their ids.

**Tests.** `earlier_transfers_of_a_discarded_fork_come_from_the_directory_or_are_lost_explicitly`, and the scenario `discarded_fork_loses_early_credits`.
