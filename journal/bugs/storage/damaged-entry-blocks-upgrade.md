# One corrupt byte kept a trio down after the upgrade from 0.1.0

**Found by** a model that tested the storage fixes.

**How it showed.** The node failed each start with "history is corrupt", and its siblings waited for it.

**Cause.** The migration of a version 2 snapshot reads the whole history before the core starts, so no sibling could be asked, and nothing fell back.

**Fix.** Recovery verifies the whole history of such a snapshot, and falls back to a state before the damage. Skipping the entry could make siblings' states differ.

**Cost.** One more read of the history per start with a version 2 snapshot. On a member's only node the fallback is a reported rollback, as in 0.1.0.

**Tests.** The scenario `known/damaged_entry_blocks_upgrade` and `damaged_history_of_version_2_falls_back_to_the_newest_snapshot_before_the_damage`.
