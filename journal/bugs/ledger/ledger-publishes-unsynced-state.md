# A restarted ledger could publish a state that was not durable

**Found by** a model that read the ledger's storage.

**How it showed.** Only by reading. It takes a kill between the rename of `state` and the sync of its directory, a restart, and a power loss before the next block.

**Cause.** The ledger signs the stored state at once, and a start synced the data directory only if the format version changed.

**Fix.** Every start syncs the directory.

**Cost.** One sync per start.

**Tests.** The scenario `known/ledger_publishes_unsynced_state` traces a restart, and requires that sync before the first connection or rename. It fails on data version 3.
