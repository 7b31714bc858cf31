# A discarded deposit that was spent stopped all settlement

**Found by** a model that tested restores.

**How it showed.** After a restore of the ledger, the deposit was in its wallet again. Its payments could not settle until the depositor repeated it.

**Cause.** A restore kept nothing of a discarded fork, although its signed view lists the latest transfers.

**Fix.** The restore executes the fork's deposits and credits again, and keeps its closings, slashings and halt, which nobody submits twice. A deposit whose
wallet depends on a discarded withdrawal waits in the state until that settles. The chain also continues above the fork's height: nodes take only increasing
heights, so the holder of a longer fork had ignored the next blocks.

A still later block of a discarded run does not stop the ledger again, so its holder presents it to the running ledger, which keeps the same effects. It does
not if ids were forgotten, or if an earlier release discarded the run: either could move funds twice.

**Cost.** Heights can jump at a restore.

**Tests.** `transfers_closings_and_slashings_of_a_discarded_fork_are_kept`, `restore/tests.rs`, and the scenario `spent_deposit_discarded --stale-disks`.
