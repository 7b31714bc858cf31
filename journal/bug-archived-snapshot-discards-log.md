# Archived snapshot discards log

**Found by** a model that tested storage. The README's known issues have the trigger and the effect.

**Cause,** by reading. `refill_history` does not extend the sparse file over archived entries.

**Fix.** None is in effect.

**Tests.** The scenario `known/archived_snapshot_discards_log`, an expected failure.
