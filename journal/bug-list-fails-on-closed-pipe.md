# Lists failed on a closed pipe

**Found by** a model that tested the clients.

**How it showed.** `kupari payments | true` exited with 1.

**Cause.** The lists bypassed the crate's printing macros.

**Fix.** They use them.

**Cost.** None.

**Tests.** `known/list_fails_on_closed_pipe`.
