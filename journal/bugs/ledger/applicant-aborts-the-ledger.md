# An applicant aborted the ledger in the block that admitted it

**Found by** a model that tested as a dishonest member.

**How it showed.** The applicant kept posting a deposit of its future account during the vote. The ledger aborted with an index out of bounds in the mempool.

**Cause.** The HTTP handlers got the new membership before the mempool did. A transaction in between was authenticated, and had no queue.

**Fix.** Both change under the mempool's lock, also when the ledger adopts the mirror's chain.

**Cost.** None.

**Test.** `handlers_get_no_membership_before_the_mempool_does`.
