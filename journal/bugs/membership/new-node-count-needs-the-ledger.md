# After a change of the node count, a node started only with the ledger

**Found by** a model that followed the operator's procedures.

**How it showed.** The first restart with the new address book exited while the ledger was down or the key was frozen, and so did `kupari restore`.

**Cause.** Only the ledger could confirm the published number, although the node had stored the block with it.

**Fix.** The stored view confirms it if the ledger does not answer.

**Test.** `membership/new_node_count_needs_the_ledger`.
