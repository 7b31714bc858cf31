# An incremental backup succeeded on a corrupt chain

**Found by** a model that tested the operator's tools on a founded network.

**How it showed.** One byte of the full backup was corrupt. The next `backup --base` exited with 0, and `restore` refused it after the loss of the disk. It also succeeded on a node with a corrupt history.

**Cause.** It read only the length and the last checksum of each earlier file, and only the node's new history.

**Fix.** It reads the chain, and copies the history from the first damaged file on again, with a warning. It reads the node's whole history too, and fails if that is damaged, unless `--allow-incomplete` is given.

**Cost.** An incremental backup reads the history twice, including the archive. Its time grows with the history.

**Tests.** `user/incremental_backup_succeeds_on_corrupt_chain`, `increment_copies_the_history_again_from_a_damaged_backup_on`, `increment_of_a_damaged_node_fails_unless_an_incomplete_one_is_allowed`.
