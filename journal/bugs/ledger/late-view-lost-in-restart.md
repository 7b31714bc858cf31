# A restart of the ledger lost a discarded block that a node had just presented

**Found by** a model that tested the ledger's restore.

**How it showed.** A node returned with a later block of a discarded run, and the ledger restarted before its next block. That block's confirmed deposit was reverted for good.

**Cause.** The ledger confirmed the view while it was only in memory, and the node then replaced the only copy.

**Fix.** The ledger answers `restoring` until a committed block has kept the view's effects. Nodes and commands repeat the call.

**Cost.** Such a node follows the ledger up to one block later.

**Tests.** The scenario `known/late_view_lost_in_restart`.
