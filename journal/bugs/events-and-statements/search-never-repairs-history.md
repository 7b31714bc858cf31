# Damage that a search found was not repaired

**Found by** a model that tested the storage fixes.

**How it showed.** Searches got 503, while the node had no warning and did not ask its siblings.

**Cause.** Searches and exports read on other threads, which reported nothing to the history's owner.

**Fix.** A failed read leaves its position in the history file's shared state. The next poll repeats the read, and starts the repair.

**Cost.** One more read after a failed one.

**Tests.** The scenario `known/search_never_repairs_history` and `failed_read_of_a_scanner_starts_a_repair`.
