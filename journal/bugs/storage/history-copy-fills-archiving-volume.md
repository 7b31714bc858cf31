# The documented repair of a history entry filled an archiving node's volume

**Found by** a model that tested storage and replication.

**How it showed.** The manual's `dd` command failed for lack of space before it reached the entry. The node stopped at its next write, and did not start again.

**Cause.** A backup has the whole history, so the command wrote into the hole of the sparse file. Only the archiver frees that range, and it runs after a start that needs free space.

**Fix.** The command starts at the end of the archive, and a second one repairs a segment. A start frees the archived range before it writes a log, if every segment exists.

**Cost.** One more check of each segment per start.

**Tests.** The scenario `known/history_copy_fills_archiving_volume` runs the manual's commands. With `--whole-file` it first runs the earlier one.
