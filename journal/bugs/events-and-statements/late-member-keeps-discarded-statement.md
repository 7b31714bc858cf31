# A late member keeps the statement of a discarded settlement

**Found by** the deleted `fuzz_ledger_restore`, which a model ran again with seed 1.

**How it showed.** After a restore of the ledger had discarded a settlement, the one member that had fetched it listed statements 20 and 21 with other block digests than the other members.

**Cause.** A member discards its latest statement only if the next settlement has a smaller sum (`Settlement::may_follow`). Saved payments settle again on the restored chain, so usually no sum decreases.

**Fix.** None yet, and none was tried. The query for new settlements could include the member's latest one, and a different block digest would then start a revision. That query must also run when the ledger has no more settlements than the member.

**Cost.** None.

**Tests.** `ledger/late_member_keeps_discarded_statement`, an expected failure.
