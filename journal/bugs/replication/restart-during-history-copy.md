# A leader's restart stopped a trio while one node copied the history

**Found by** a model that tested replication.

**How it showed.** One node was down, one had a new disk and was copying the history, and the idle leader restarted. The member made no payment until the third node returned,
and reported a rollback if that node was declared lost. Separately, `kupari restore` refused a valid backup on the copying node, and advised a rollback.

**Cause.** The committed index reaches the disk only with the next entry. The restarted node therefore had to compare its last entry with the caretaker's, whose log began after it.
The restore took history that was not copied yet for history that the member had abandoned.

**Fix.** The leader syncs its committed index before a snapshot leaves for a node without the history. The restore compares only the history that both sides have, and none if the node's log contains the backup's snapshot position.

The scenario then failed once on an overloaded machine, with both nodes waiting for the third. A node that a snapshot had made a voter relied on the exclusion only from the next heartbeat on. It now does so with the snapshot.
A scripted test shows that race. The overloaded run left no logs, so it is the likely cause.

Matching by position at the caretaker's first entry would need no sync, but would let a leader that was resumed from a memory snapshot fork the log. It was not built.

**Cost.** One sync per snapshot for an empty node.

**Tests.** `core/restart_during_history_copy_stops_trio`, also with `--declare-lost`, `core/restore_refuses_backup_during_history_copy`, and `node_relies_on_the_exclusion_as_soon_as_a_snapshot_makes_it_a_voter`.
