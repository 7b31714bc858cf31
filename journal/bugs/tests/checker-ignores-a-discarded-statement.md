# The record's checker reported a statement that the feed had discarded

**Found by** CI, in one run of `history/record_under_overlapping_faults --both-copies`.

**How it showed.** `figures change`, for the first statement after the ledger's restore, at the member that was later restored from a backup.

**Cause.** A settlement fell between that backup and the loss of both copies, so nobody had it after the rollback. The next statement then [covers both periods](../../../internals/statements.md), after a `statement.discarded`.
The checker allowed that for payments' statement numbers, but not for an export from before the rollback. It needs a client that happens to export that one statement.
With a settlement and an export forced into those intervals, the program from before the latest fixes failed in 3 of 3 runs.

**Fix.** Such an export may differ only if a rollback follows it, the feed has discarded it, the new statement covers a lost settlement, and both end at the same block with the same balance.

**Test.** The checker accepts those three records, and detects the corruption `change_statement_before_rollback`.
