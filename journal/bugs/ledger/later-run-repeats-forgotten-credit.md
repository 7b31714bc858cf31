# A later run of a discarded fork repeated a credit whose id was forgotten

**Found by** a model that reviewed the unattended restore together with the [additional runs](resumed-ledger-forks.md).

**How it showed.** In a unit test: a restore kept a fork's credit, a later one forgot its id, and a view from the fork's next run made the ledger execute it again, without an operator.

**Cause.** A view counted as a repeat only if its own run was discarded. A fork that few members follow now usually has two runs.

**Fix.** It is a repeat too if the fork's first block is discarded.

**Cost.** At first it [dropped the later run's own transfers](later-run-drops-confirmed-deposit.md).

**Tests.** `later_run_of_a_discarded_fork_repeats_no_credit_whose_id_is_forgotten`.
