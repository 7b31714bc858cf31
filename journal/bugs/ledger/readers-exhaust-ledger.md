# A reader made the ledger exit, or held its memory

**Found by** models that tested the API under stress and the ledger's restore.

**How it showed.** Concurrent requests for a block used up the ledger's descriptors, and got 404. Unread updates held 84 KiB for each connection,
without a timeout.

**Cause.** Each request kept the block's file open, and every error meant "unknown block". The server had no write timeout.

**Fix.** The file is open only while one of two threads reads a chunk. Connections have the node's write timeout, and each member may leave 32 large
responses unread.

**Cost.** A block takes one `open` for each 256 KiB.

**Tests.** The scenarios `stress/ledger_descriptors` and `restore/unread_updates_hold_ledger_memory`.
