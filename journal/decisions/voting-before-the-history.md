# Voting before the history is copied

## Problem

A node with an empty disk voted only once it had the whole history, which took about 3 s per million payments. After a year that is at least 17 hours in which a trio tolerates no further fault.

## Options

| Option | Result |
|---|---|
| Append behind a hole, and fill the hole later | Not built. The file, both indexes, the archive, backups and the scrub all assume a prefix. A leader would also have to treat every unknown id as possibly paid. |
| Apply the log at once, discard its history entries, and fetch them later | Not built. The target of the copy never stands still, and the node could bring only a sibling up to date that is less than 1 MiB behind. |
| Leave the log unapplied until the copy has reached the snapshot | The log grows without a bound during a copy of hours. |
| **The same, but apply the oldest entries to the state only once 16 MiB are unapplied** | Chosen. The history stays a prefix, so no storage code changed. |

The snapshot starts with the end of the stored history, as before, and has the state's own end as a suffix. So a restart, a repair and the sync before each snapshot work unchanged.

## Such a node can win an election

It acknowledges writes, so its log can be the longest. Refusing to campaign would stop the member whenever the third node is one entry behind a failed leader, which under load is common.
It therefore leads as a caretaker, without any of a leader's roles, and hands over once a node with the whole history has its log. That is why no retry can pay twice: only a node with every id accepts one.

If it hears both siblings and neither can take over, the history is lost. The node then erases its log, keeps its queue for a requeue, and the member recovers as it did when that node was still a learner.

## What was left as it was

- **A node with an old disk** copies the difference first. With an early snapshot it would give up a state whose history it has, and the loss of the leader's disk would then cost the whole history instead of its end.
- **A pair.** The voter could not replace its sibling, but its vote would stop that sibling from resuming alone after a restart. The vote would add a way to fail and remove none.
- **Readiness and `in_sync_count`** still wait for the whole history. Operators' scripts use them to decide when the next node may be wiped.

## Measurements

A follower of an idle trio on a devnet was wiped and restarted, twice at each size. The times run from the start of `kupari devnet restart`, with a release build, on a machine with a load average above 80.

| History | Until `vouched` | Until the copy was complete |
|---|---|---|
| 38 MB | 0.6 s, 0.2 s | 3.3 s, 2.0 s |
| 283 MB | 0.2 s, 0.5 s | 8.4 s, 9.3 s |

The network had been offered 1.2 and 9.6 million payments, of which this member sent half. The vote does not depend on the history, but 100 million payments were not run.
The copy takes about 32 MB/s, which is far below the disk and the link: the node fetches one page at a time, and decodes and indexes it on the protocol thread.

## Tests

The random simulator runs never produced such a node in 600 seeds, because their logs are shorter than the 1 MiB that a leader retains. With that limit lowered to 3 KB, small pages and more empty disks,
1,911 seeds passed, with 46,898 snapshots that lacked their history. A scripted start with a stuck copy, followed by random faults, passed 600 seeds, and 30 of them are a test.
The process test stops the copy with a damaged entry on both siblings.
