# A stray directory or an unreadable derived file stopped a node

**Found by** a model that tried faults known from other systems.

| How it showed | Cause | Fix |
|---|---|---|
| A file server's `@eaDir` among the index's tables aborted every start | The LSM library asserts that they are files | A directory there counts as a corrupt index, which is rebuilt |
| A node whose `witness` file returned `EIO` never rejoined, and named no file | Only a wrong checksum counted as damage | The errors name the file, and four failed reads in three seconds count as damage |
| A day after a backup into the archive was killed, archiving stopped | The cleanup of partial segments failed on that directory, before each pass | It skips directories, and only logs a failure |

**Cost.** A server that recreates its directory causes a rebuild of the index at each start.

**Tests.** `index_with_a_foreign_directory_or_file_is_rebuilt`, and the scenarios `subdirectory_in_index_aborts_node`, `unreadable_witness_file` and `partial_backup_stops_archiving`.
