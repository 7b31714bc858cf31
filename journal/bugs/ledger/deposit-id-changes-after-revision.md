# A deposit's event changes its id after a ledger restore and a rollback

**Found by** a model that tested the fixes to statements.

**How it showed.** `account.deposited:70000:1` returned as `account.deposited:70000`, so a client that skips known ids credited it twice.

**Cause.** The suffix comes from a counter of revisions, which the rollback forgets.

**Options.** A suffix from the deposit's block would change the id of a discarded fork's deposit, which a restore executes in another block. The deposit's
own id would change the event id of every deposit that an earlier release has reported, at the next rollback, and a reverted deposit is repeated under the same own id.

**Fix.** The suffix only has to separate a deposit from a reverted one with the same total. When the member leaves a fork, it keeps the totals of its deposits
there, and only an event that repeats one of them gets a suffix. If a rollback forgets that, the deposit returns under the reverted one's id, which the client knows.

**What remains.** A client must still count if the rollback makes it miss a reversal or its repeat, or if a restore orders its deposits differently. A member whose revision
an earlier version started keeps the suffix on every deposit, because its reverted totals are unknown.

**Cost.** One field and one record in data version 6.

**Tests.** `only_a_deposit_that_may_repeat_a_discarded_total_has_a_revision`, and the scenario `known/deposit_id_changes_after_revision`.
