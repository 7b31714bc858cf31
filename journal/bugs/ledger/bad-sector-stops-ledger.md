# A bad sector in `transfers/` kept the ledger from starting

**Found by** a model that tested the operator's tools.

**How it showed.** Every start exited with `cannot read transfers/0: Input/output error`, although the mirror had the file.

**Cause.** The check for a restore that an earlier version had left unfinished read every local file of transfers, before the mirror was asked.

**Fix.** That check decodes only the state. Also, a new base now fails if one of its files cannot be read, instead of leaving the file out of the catalog.

**Tests.** `operator/unreadable_transfer_file_stops_ledger`, which was an expected failure, and `base_supersedes_only_a_lower_copy`.
