# A deposit's event changes its id after a ledger restore and a rollback (open)

**Found by** a model that tested the fixes to statements.

**How it showed.** `account.deposited:70000:1` returned as `account.deposited:70000`, so a client that skips known ids credited it twice.

**Cause.** The suffix comes from a counter of revisions, which the rollback forgets.

**Fix.** None yet. The suffix should derive from the deposit's block, as a statement's does.

**Cost.** None.

**Tests.** The expected failure `known/deposit_id_changes_after_revision`.
