# A report of a long-replaced key helped to stop the ledger

**Found by** a model that tested as a dishonest member.

**How it showed.** A thief named an invented block once. Long after the key had been replaced, the one dishonest member of four did the same. The ledger exited, and refused to start without a restore.

**Cause.** The ledger stops once f + 1 members have named a block that it lacks, and kept each report until its restart. A node kept the members that had refused it as a duplicate in the same way.

**Fix.** A report counts only while its key is the member's. A refusal counts for a minute, in which honest members repeat theirs.

**Cost.** None.

**Tests.** `contract/expired_key_helps_to_stop_the_ledger` and `old_refusal_does_not_stop_a_node`.
