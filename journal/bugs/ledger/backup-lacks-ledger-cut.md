# A member's backup lacked the stored cut

**Found by** the model that [added that file](restore-lacks-settled-head.md), by reading.

**How it showed.** A backup from just after a seal had the ledger's view, but not the heads that a restore from that view needs.

**Cause.** A backup had only the log and the history.

**Fix.** It has `ledger-cut` too. A restore keeps the directory's own cut if that is later, because the directory's view stays as well.

**Cost.** Up to 650 KB per backup with 300 members.

**Tests.** `restore_installs_the_ledger_cut_of_the_backup_unless_the_directory_has_a_later_one`.
