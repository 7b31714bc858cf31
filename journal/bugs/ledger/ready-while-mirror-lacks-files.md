# The ledger was ready while its mirror lacked files

**Found by** a model that tested the operator's tools.

**How it showed.** The mirror lost its settlement files while it ran. `/readyz` answered 200 between two batches of the scrub, so the operator replaced the ledger's disk, and both copies were gone.

**Cause.** Only a session's first scrub pass counted its remaining files as pending.

**Fix.** Damage that a later pass or a read finds starts all checks again. A file that is known to be lost does not, or the pass would never end.

**Cost.** After one damaged file, `/readyz` answers 503 until every file has been read on both machines. Blocks continue meanwhile.

**Tests.** The scenario `operator/ledger_ready_while_mirror_lacks_files`.
