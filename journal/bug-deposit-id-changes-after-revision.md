# A deposit's event changes its id after a ledger restore and a rollback (open)

**Found by** a model that tested the fixes to statements.

**How it showed.** `account.deposited:70000:1` returned as `account.deposited:70000`, so a client that skips known ids credited it twice.

**Cause.** The suffix comes from a counter of revisions, which the rollback forgets.

**Fix.** None yet. A suffix from the deposit's block, like a statement's, was considered but not built. It would change two ids that are stable now: a restore
executes a discarded fork's deposit in another block, and a view lacks the block of a deposit before its latest 1,024 transfers. The suffix should derive from the
deposit's own id, and the member should fetch older deposits from the ledger.

**Cost.** None.

**Tests.** The expected failure `known/deposit_id_changes_after_revision`.
