# A node's restore replaced a cut that it could not read

**Found by** a model that searched for the mistake of [the ledger's restore](restore-ignores-unreadable-state.md) elsewhere.

**How it showed.** In a unit test, a restore succeeded although the read of the existing `ledger-cut` failed. So the backup's cut could replace a later one, which a restore of the ledger may need.

**Cause.** Every error of that read counted as a missing file.

**Fix.** Only a corrupt file does. Any other error fails the restore before it changes the directory.

**Cost.** An operator has to delete a permanently unreadable `ledger-cut` before the restore. The error names the file.

**Tests.** `restore_installs_the_ledger_cut_of_the_backup_unless_the_directory_has_a_later_one`.
