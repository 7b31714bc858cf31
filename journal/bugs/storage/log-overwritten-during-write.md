# An overwrite of the log during a commit went unnoticed

**Found by** a model that read the storage code.

**How it showed.** By reading, an older copy of the log was written over it between the node's check and its write. The node acknowledged that write, which the next start would not have reached.

**Cause.** Only a changed modification time triggered a check of the contents, and the node's own write replaced that time.

**Fix.** Each commit reads back its frame and the block before it. The log is append-only, so every older copy differs there.

**Cost.** One more read per commit, which direct I/O sends to the disk. Its latency was not measured.

**What remains.** A write of other bytes into earlier blocks only, within that instant, is found at the next start, like corruption by the disk. An overwritten history is [repaired](corrupt-history-entry.md) when it is read.

**Test.** `log_that_is_overwritten_during_a_write_stops_commits`.

The bug was found only by reading. Without the read, or without its comparison, the commit succeeds and the test fails.
