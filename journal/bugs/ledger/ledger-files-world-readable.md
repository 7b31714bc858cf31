# Every local user could read the ledger's files

**Found by** a model that tested the operator's tools.

**How it showed.** With the usual umask, the state, blocks, transfers and settlements had mode 0644, although the API serves them only to members.

**Cause.** They were written with `PUBLIC_MODE`.

**Fix.** They are written with mode 0600. Existing settlements and full files of transfers keep their mode.

**Cost.** A backup must run as the ledger's user or as root.

**Tests.** `state_and_blocks_are_readable_only_by_their_owner`.
