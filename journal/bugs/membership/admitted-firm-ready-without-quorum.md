# An admitted firm was ready without a quorum

**Found by** a model that tested the operator's tools on a founded network.

**How it showed.** A firm was admitted, but not yet in the committee. With two of four founders running, its `/readyz` was 200, and its next payment stayed `pending`.

**Cause.** The count of connected members always included the member itself. So did the count of copies that a cancellation waits for.

**Fix.** Both do so only if the member is in the committee. The count of members that abstain on it now omits those outside the committee too, which could make a subtraction overflow.

**Cost.** None.

**Tests.** `user/admitted_firm_is_ready_without_a_quorum`, `member_outside_the_committee_does_not_count_itself`, `owner_outside_a_committee_does_not_count_toward_its_quorum`.
