# A corrupt archive segment kept a node down, although its sibling had the entries

**Found by** a model that tested the storage fixes.

**How it showed.** One byte of a segment changed, and the node lost its index. It waited on `the history archive is unusable` until an operator copied the file back.
The scrub stopped a node with an intact index in the same way.

**Cause.** Every error of a segment was a storage fault, so that an unmounted volume [discards no log](intact-log-discarded.md). That also bypassed both repairs from a sibling.

**Fix.** Wrong or truncated contents of a segment are a damaged entry, as in `history`, and both repairs write the verified entry into the segment. A file that cannot be opened or read is still a fault.
A start still never gives up its log for a segment: it fails if an archived entry that it needs stays damaged. It now also verifies the segment that it is about to copy back into `history`,
because it stops using that file.

**Cost.** One sync per repaired entry. A node without siblings finds a truncated segment by a log line and at the first read, instead of refusing to start.

**Tests.** The scenario `known/corrupt_segment_blocks_start`, `corrupt_segments_without_an_index_are_repaired_only_by_their_original_entries` and `running_node_repairs_corrupt_segments`.
