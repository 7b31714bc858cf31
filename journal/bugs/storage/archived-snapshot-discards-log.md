# A node gave up a log whose history was archived

**Found by** a model that tested the ledger and storage fixes.

**How it showed.** An archiving sole writer lost `history` and its index. A payment that got 202 was gone, although every entry was available.

**Cause.** The archive had every entry before the snapshot, so the repair wrote nothing. The new `history` stayed shorter than the snapshot's offset, which counts as corruption.

**Fix.** The repair extends the file over the entries that it has verified.

**Cost.** None.

**Tests.** The scenario `known/archived_snapshot_discards_log`.
