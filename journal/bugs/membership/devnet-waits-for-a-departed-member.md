# `devnet wait` and `devnet upgrade` failed after a departure

**Found by** a model that tested the fixes for former members.

**Cause.** A member whose account is closed never becomes ready, and `devnet wait` required that of every node. `devnet upgrade` excused only the check of payments, but a former member also fails that of the quorum.

**Fix.** Both accept a node whose reason is that its account makes no further payment.

**Test.** `operator/devnet_waits_for_a_departed_member`, in which both commands failed without the fix.
