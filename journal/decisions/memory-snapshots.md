# A leader that is resumed from a memory snapshot

**Problem.** A test that reverted a trio's leader with its memory committed two different entries at one index. As in Raft, a position identified an entry, and that
holds only if a leader remembers what it has appended. The followers took the second entry for the first, and acknowledged it.

| Option | Result |
|---|---|
| Compare the contents of repeated entries | Not enough. The acknowledgement of a heartbeat also commits the second entry, and a lost append hides it. |
| A hash in every position | It would cover elections too, but changes stored logs, snapshots and the signed records of a pair's register. Not built. |
| A running checksum in appends and acknowledgements, in memory only | Chosen. It costs one XXH3 pass over each entry on each node, which was not measured. |
| A leader discards its uncommitted entries whenever it steps down | Safe, but 8 of 100 tests failed, mostly because a pair's leader lost its writes in flight at each takeover. |
| It discards them only when it hears of a sibling that may have others | Chosen. Otherwise a resumed leader with a longer log wins the next election, or follows a new leader with its own entry in place. |

**What no design removes.** A resumed node has the state of one that was only paused. If every node that it reaches also lacks the later writes, they have the state and the inputs of a run in which
the remaining node crashed before those writes. A member that survives one crash must commit in that run. That covers a sole writer, and a trio's leader that reaches only a follower which missed every later entry.
A member's only node could avoid the second header only through a round trip to a quorum of members before each signature, and would still forget its shares. All three are in the [fault model](../../docs/fault-model.md).

**A hole in the first version.** A resumed leader that was restarted before it heard a sibling kept the second entry under the first one's position. So a learner now has its uncommitted entries sent again, and compares them.
That costs a restarted node one round trip. If its siblings restart at that moment too, its log can still win the recovery, like any unnoticed old disk.

**Tests.** `random_memory_snapshot_of_one_node_loses_and_changes_no_entry` reverts a leader or a follower under load. The simulator has
`leader_of_a_pair_or_trio_reverted_to_a_memory_snapshot_signs_no_conflicting_header`. Both take the snapshot from a second run of the same seed, so the fault is not mixed with their other random faults.
