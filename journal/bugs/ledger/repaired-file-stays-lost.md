# The ledger reported a repaired file as lost

**Found by** a model that tested the operator's tools.

**How it showed.** The operator copied a lost file back, but `/readyz` stayed 503 and named it until a restart.

**Cause.** Only the repair queue removed a name from the lost files, and it never saw a file that a read had downloaded or that was intact on both copies.

**Fix.** A download, and a scrub that finds both copies intact, remove the name too.

**Tests.** The scenario `operator/ledger_reports_repaired_file_as_lost`.
