# One flipped bit in archive.json erased the local history

**Found by** a model that tested the storage fixes.

**How it showed.** With a larger last `end_offset`, one start erased 13 MB of intact history. Correcting the file did not bring it back.

**Cause.** Two fixes combined. A start [frees the archived range](history-copy-fills-archiving-volume.md) before it verifies anything, and a segment of the wrong length
had become repairable damage instead of an error. Nothing else checked the catalog.

**Fix.** Every load of the catalog requires contiguous offsets from 0, which each segment's name confirms, or else its length. Otherwise the archive is unusable, which discards nothing.

**Cost.** Such a node waits until an operator copies the offsets from the name, as it does for a catalog that it cannot parse.

**Tests.** `wrong_offset_in_the_catalog_erases_no_history`.
