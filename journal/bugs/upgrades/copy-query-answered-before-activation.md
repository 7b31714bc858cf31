# A restored node answered in format version 9 before it was active

**Found by** CI on a busy machine, in `version_4_backup_restores_a_member`.

**How it showed.** The restored node aborted with "format version 9 is not active, and version 8 cannot decode ReceiptCopyPages". Only a build with debug assertions aborts. A release build sent the answer, to a member that could decode it.

**Cause.** A peer that had seen the activation asked for copies of receipts, and the handler did not check the node's own version.

**Fix.** The node ignores that query until it has seen the activation, as it does a query for an ancestor path. The sender repeats it.

**Test.** `query_of_version_9_gets_no_job_before_the_activation`.
