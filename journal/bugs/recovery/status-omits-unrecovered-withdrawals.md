# The status did not name forgotten withdrawals

**Found by** a model that tested the manual's procedures on a network that was founded without the devnet.

**How it showed.** A member lost its disk after a withdrawal, while its three successors were down. It held every payment, and told the operator to reconcile the payees in `unrecovered`, which was empty.

**Cause.** The status listed the unanswered amounts of firms only, while the hold also counts the ledger.

**Fix.** The list includes the ledger.

**Test.** `operator/status_omits_unrecovered_withdrawals`, which failed without the fix.
