# Restore scenarios had no verdict if a node reached the ledger late

**Found by** runs on a loaded machine, in which three scenarios exited with 2. Their logs were not kept, and the same load did not repeat it.

**How it showed.** With the returning nodes' link to the ledger delayed by 12 s, two of them exited with 2, because the ledger was down.

**Cause.** Six scripts waited 4 or 8 s for a returning node to stop the ledger, and restored it only if that had happened by then.

**Fix.** `Network.restore_if_stopped` keeps that wait, and then waits until each node has stored a new block. It restores after one exit for a lost block. Any other exit is an error.

**Cost.** None.

**Tests.** With the same delay, the scenarios pass.
