# Members could hold the ledger's memory and threads

**Found by** a model that read the ledger's limits.

**How it showed.** Each member could leave 32 responses with the whole cut unread: 4 GB for 99 of 300. And transactions waited for four threads in one queue, so a flood of them delayed a fraud proof.

**Cause.** The responses were counted for each member, but their bytes had no common limit. The queue did not know senders.

**Fix.** The heads in responses share 512 MiB, or f + 1 whole cuts. A full pool evicts only from a member that holds more, and otherwise answers 429, so a burst of honest requests cannot evict itself.
Each member has one call in the threads' queue, and all other senders together have one.

**Cost.** Under format version 8, when more than about 400 nodes fetch a whole cut of 300 members at once, the rest retry. The issuer's and outsiders' transactions are checked one at a time.

**What remains.** No process can defend its link against saturation, and an outsider's proof waits behind other outsiders. Neither fix was run at full size.

**Tests.** `unread_heads_of_f_members_stay_within_the_limit_*` and `flood_of_transactions_leaves_a_thread_for_a_member`.
