# An index merge stopped a node whose volume was 58% full

**Found by** a model that tested the operator's procedures.

**Cause.** A merge needs as much free space as its inputs. Its failure stopped the core, although the inputs were intact. A failed merge of the search index was not repeated until a restart.

**Fix.** Merges take at most half of the free space, so a smaller one is chosen where the largest does not fit. One that still finds the volume full is a warning, and any failed one can start again.

**Cost.** One `statvfs` per flush. A nearly full volume keeps more files.

**Test.** `operator/index_merge_stops_node_on_half_empty_volume`.
