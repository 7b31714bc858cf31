# A late member keeps the statement of a discarded settlement

**Found by** the deleted `fuzz_ledger_restore`, which a model ran again with seed 1.

**How it showed.** After a restore of the ledger had discarded a settlement, the one member that had fetched it listed statements 20 and 21 with other block digests than the other members.

**Cause.** A member discarded its latest statement only if the next settlement had a smaller sum (`Settlement::may_follow`). Saved payments settle again on the restored chain, so usually no sum decreases.

**Fix.** When a member moves from a discarded view to the restored chain, the two lineages give the height of the fork. It starts a revision from its last statement below that.

**Cost.** None.

**Tests.** `ledger/late_member_keeps_discarded_statement`, which was an expected failure.
