# A backup's corrupt cut replaced an intact one

**Found by** a model that tested the latest fixes of the ledger.

**How it showed.** With one bit flipped in a backup's `ledger-cut`, `verify` and `restore` succeeded, and the only intact copy was overwritten. Nothing settled after a restore of the ledger.

**Cause.** [Copying that file](backup-lacks-ledger-cut.md) checked no signature, and replaced a cut of equal height.

**Fix.** Both cuts are verified before their heights are compared. A corrupt source fails `backup`, `restore` and `verify`. `backup --allow-incomplete` omits it with a warning. Without `--config`, `verify` lacks the ledger's key, so the file ends with a CRC-32. An earlier file has none: `verify` then [warns](verify-rejects-earlier-cut.md) that it needs `--config`, and a running node adds it.

**Cost.** The operator must replace or delete a corrupt file before restoring that backup.

**Tests.** `restore_installs_the_ledger_cut_of_the_backup_unless_the_directory_has_a_later_one`, and the scenario `known/corrupt_backup_cut_replaces_intact_cut`.
