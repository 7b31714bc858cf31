# Trusting files, and freezing a release

## The problem

Several operations of release 0.1.0 reported success for data that was not there. A node whose directory had been deleted went on
writing to its open files, and acknowledged payments that were gone after a restart. A backup of a node that had not caught up was
empty, and `verify` called it intact. And no test would have noticed a change to a stored format.

## Files that change under a running node

| Option | Why not, or why |
|---|---|
| inotify | Asynchronous, so a write can be acknowledged before the event. It also misses the renaming of a parent directory. |
| The link count of the open file | Misses a rename, which is how a directory is usually replaced. |
| After each sync, compare the inode of the open file with that of its path | Chosen. It takes a few `stat` calls on the log's thread, whose cost was not measured. |

The inode does not change when `cp` writes an old backup over the log. The first idea for that case was to read the first block again and
compare the generation's salt, but an older copy of the same generation has the same salt. The modification time does change. It cannot
be an error by itself, because a file system may set it at the sync, so it only triggers a comparison with a running checksum.
An overwrite that begins and ends within one of the node's own writes needs [another check](../bugs/storage/log-overwritten-during-write.md). An overwrite of the
history that keeps its length goes unnoticed until scrubbing or a read finds it.

The ledger writes by path, and replaces its whole state with each block. Stopping it because one file is missing would throw away the only
copy, which is in memory. So it rewrites missing files of transfers, and stops only if the directory is not the one that it locked.

## Whether a backup is complete

Only the running node knows whether it is in sync. Asking its API needs the right TLS name and trust roots, which a backup job does not have.
A marker file was wrong in another way: when a member's nodes are stopped in turn, the last one loses its quorum and would mark the most
complete disk as lagging. A lock ends with its process, so the node holds one while it lags. A stopped node's backup is as old as its disk,
and nothing detects that.

`verify` had ignored the previous generation and a torn last frame, because recovery ignores them. In a backup each file has a single frame,
so any corruption looked like a torn write. It now reports all damage that five scans in a row find, which tells it from a write in progress.

## Golden files

Constructing values in a test ties the test to the current structs, and rewriting it can silently change the expected bytes. So the tests only
decode. The log's cases were recorded from the simulator of release 0.1.0, with the smallest example of each record and of each
history entry that it produces. Three records that never occurred there were applied by that code to recorded states. The failure
`TotalOverflow` has no example; the variants before and after it fix its tag.

The devnet was 714 KB with gzip and every recorded event. With xz, which sees that siblings' logs are equal, and with only a sample of the
payments that force a snapshot, it has 86 KB. It was written with the clock three years back, so that the test needs no years to cover
a long outage. Its first run found that `devnet up` could not start a network with a closing account.
