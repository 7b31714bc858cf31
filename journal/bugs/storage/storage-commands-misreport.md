# Storage commands succeeded with wrong data, or failed on a healthy node

**Found by** a model that tested the operator's tools, and one that tested restores.

| How it showed | Cause | Fix |
|---|---|---|
| `backup` copied old data from a node that had a storage fault since its start | The lag flag was raised only after the first successful open | It is raised before each open |
| `backup` copied old data from a stopped node whose siblings went on | Only a running node can raise the flag | It fails if the node is stopped and a sibling's peer address accepts a connection |
| `restore --replace` replaced the files of a running node with a fault | The lock belonged to the open storage | The process holds the lock |
| `restore` installed the previous generation of a copy that lacked a log file | It checked only for corruption | It refuses whatever may hide the newest state |
| `verify` and `backup` failed after a torn write, on a node that had restarted | The torn file stayed as the previous generation | The start rewrites both files |
| One wrong bit in `network.json` stopped the node, but passed `verify` and survived `restore` | Neither read the file | Both check it, and a start rewrites an id that the log contradicts |
| A node wrote into the ledger's directory, and the ledger would have done the reverse | Both call their version file `format-version` | Each refuses a directory with the other's files |
| The runbook's restore, one node at a time, was erased by the siblings' newer empty log | The procedure | It stops all nodes first, and `restore` warns of a running sibling |

**Cost.** A job that stops one node to back it up needs `--allow-incomplete`, or must leave the node running.

**What remains.** The backup of a stale node [was fixed later](backup-of-stale-node.md).
A plain copy whose log is zeroed from a frame boundary on looks like a copy of a running node, so `verify` and `restore` only warn of it.

**Tests.** `restore_refuses_a_copy_that_lacks_the_newest_state`, `shared_lock_outlives_the_storage_and_follows_a_replaced_directory`,
`power_loss_during_a_commit_is_not_reported_as_damage`, `config_check_refuses_what_would_not_run`, `backup_and_restore_name_the_cause_of_each_refusal`, and a scenario for each find.

Its scenarios include `operator/backup_of_faulted_node_succeeds`, `operator/restore_accepts_damaged_copy`, `operator/restore_ignores_faulted_node`,
`operator/torn_write_blocks_backups`, `restore/damaged_network_file_passes_verify`, `restore/node_accepts_ledger_directory` and
`restore/runbook_restore_is_erased`.
