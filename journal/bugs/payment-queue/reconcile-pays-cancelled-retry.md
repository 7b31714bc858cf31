# `kupari reconcile` paid a cancelled id

A model that tested the ledger found it. A member lost its disk after more failures than the others keep, and held a delayed retry of a
cancelled id. Reconciling the member's own name, as the runbook says, paid that retry.

**Cause.** The hold depended only on the flag that the reconciliation clears. The operator vouches for future requests, not for queued ones.

**Fix.** Clearing the flag marks every queued payment that no client has confirmed as unconfirmed.

**Cost.** Each payment that was held at that time needs a confirmation, because the member cannot distinguish it from such a retry.

**Tests.** `reconciliation_of_forgotten_failures_releases_no_held_payment` and the scenario `known/reconcile_pays_cancelled_retry`.
