# Enabling the archive discarded an intact log

**Found by** a model that tested the operator's commands.

**How it showed.** With one corrupt entry in old history, the first start with `[archive]` fell back to an empty state, and an acknowledged payment got 404.

**Cause.** The start deleted the index, which alone had that entry's keys, and then failed to rebuild it at the new location. Any other change of location abandoned the index too.

**Fix.** The file `index-location` records where the index is. A start with another location copies the index, then changes the record, and only then deletes the one in the data directory.
At first any read error abandoned the old index, even a transient one. Now the start does that only after it has verified the whole history, and otherwise fails and retries
(`unreadable_index_is_not_abandoned_while_it_cannot_be_rebuilt`).

**Cost.** That start copies the index instead of rebuilding it. An index outside the data directory is found only if this version has started with it once.

**Tests.** The scenario `known/archiving_discards_log_for_one_entry`, and `new_index_location_keeps_the_log_despite_a_corrupt_entry`.
