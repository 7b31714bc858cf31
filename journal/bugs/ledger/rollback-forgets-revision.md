# A member's rollback changed the ids of its statement events

**Found by** a model that tested the fix for discarded blocks.

**How it showed.** After a restore of the ledger had discarded a block, and the member was then restored too, equal statements returned under other event ids.
Counting each `account.*` type alone missed a deposit.

**Cause.** The suffix of an id counted the discards that the member had seen, and a rollback forgets both them and the reversals.

**Fix.** The lineage marks each restore. The suffix of a later settlement is derived from the run that produced it. Deposits are no longer reverted in the usual
case, and the counting procedure nets each type against its reversals.

**Not covered.** A member that leaves a fork for a chain whose settlements precede the first restore still uses the counter for those.

**Tests.** The scenario `rollback_forgets_revision`.
