# A failed `restore --replace` made an old backup count as intact

**Found by** a model that tested the operator's commands.

**How it showed.** A rename failed after the `restored` marker of an earlier restore had been moved aside. The node then started on that backup and reported no rollback.

**Cause.** The old files were moved out in the order that is safe for moving files in, and an error reverted nothing.

**Fix.** The log files are moved out first, and an error reverts every rename. A failure to inspect a file no longer counts as its absence, here or in a repair, the index, `verify` or `genesis`.

**Cost.** None.

**Tests.** The scenario `known/failed_restore_unmarks_backup`, and `failed_restore_changes_no_file`.
