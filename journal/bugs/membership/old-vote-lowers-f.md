# An old vote made a departure lower f

**Found by** a model that tested membership and the contract.

**How it showed.** Seven members voted for f = 1, which is below the bound and changed nothing. Any later departure lowered f to 1.

**Cause.** The value was cleared only by the start of a handover.

**Fix.** A block in which no handover waits clears it too. Raising it to the bound at the vote would have defeated a vote for the f of a smaller committee that is about to start.

**Cost.** None.

**Tests.** `membership/old_vote_lowers_fault_tolerance`, `vote_that_changes_nothing_does_not_lower_f_after_a_later_departure`.
