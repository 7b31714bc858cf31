# A later run of a discarded fork lost its deposit

**Found by** a model that tested the latest fixes of the ledger.

**How it showed.** A fork's first run was discarded, and a restore forgot ids. A node then presented the second run. The restore reported that it kept the transfers, but that run's deposit was lost.

**Cause.** A regression of [an earlier fix](later-run-repeats-forgotten-credit.md), which treated the whole view as a repeat.

**Fix.** Only the transfers of runs that were discarded before count as repeats.

**Cost.** As for any fork, a transfer of the later run is executed again if it was repeated on this chain and `--forget-ids` forgot its id.

**Tests.** `later_run_of_a_discarded_fork_repeats_no_credit_whose_id_is_forgotten`, whose later run now has credits of its own.
