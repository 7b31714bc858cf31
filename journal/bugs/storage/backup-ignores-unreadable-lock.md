# A backup took a failed open for a released lock

**Found by** a model that searched for the mistake of [the ledger's restore](../ledger/restore-ignores-unreadable-state.md) elsewhere.

**How it showed.** By reading, `kupari backup` could accept a lagging or paused node, and so omit acknowledged writes.

**Cause.** A node shows its lag and its heartbeat with file locks. If a file could not be opened, its lock counted as released: as a lowered flag, a heartbeat or a stopped node.

**Fix.** Only a missing file counts as unlocked. Any other error of the open fails the command.

**Cost.** None.

**Test.** `failed_open_is_not_taken_for_a_released_lock`, which fails without the fix.
