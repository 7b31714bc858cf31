# A running node never replaced a deleted `ledger-cut`

**Found by** a model that tested the storage.

**How it showed.** An operator deleted the only copy, which was corrupt. Nothing settled after a later restore of the ledger.

**Cause.** The node checked the file only at its start.

**Fix.** It keeps the cut in memory, presents that to a restore, and rewrites the file at any block at which it differs.

**Cost.** Up to about 650 KB of memory, and one read of the file per block.

**Test.** `known/deleted_cut_is_not_fetched_again`.
