# A revocation misses other nodes' secrets, and a restore drops its approvals

**Found by** two models, which tested the API and checked a record of clients' requests.

**Symptom.** `kupari tokens revoke --name erp` succeeded, and another node's secret with that name still paid. After a restore, the payments of a revoked token of a configuration file no longer waited for an approval.

**Cause.** The replicated state did not know these tokens. A revocation had only the hash in the answering node's file, and a recovered one had no name by which to suspend payments.

**Fix.** Each node presents its file's tokens to the leader whenever the file, the leader or the format version changes, and so does each use. `RegisterToken` replicates name and hash.
A revocation covers all hashes of its name, and suspends the payments of all names of those hashes. For 750 ms, less than the call lasts, it also covers a secret that a node has only just noticed.
A cancellation no longer logs an id with U+0000, which could pass for a revocation.

**Rejected.** Refusing a revoked name for good would lock out a firm that has already replaced its `admin` token under that name. A creation time in the secret would depend on the clock of the machine that creates it.

**Cost.** Four `stat` calls per second on each node. Before format version 9 only the leader's memory has the presented tokens. A revocation then misses a node that has been down since the leader changed,
and a restore suspends payments only if a node still has the token in its file.

**Tests.** `revocation_covers_each_secret_that_had_the_name_and_each_name_of_those`, `record/repro_restore_forgets_approval_after_revocation.py`, and in `controls/`:
`repro_revocation_misses_other_nodes.py`, `repro_revocation_misses_stopped_node.py` and `repro_restore_drops_approval_of_revoked_token.py`.
