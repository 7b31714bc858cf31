# A node with damaged history is ready until it reads that part (open)

**Found by** a model that tested the storage fixes.

**How it shows.** One byte of a follower's history changes after its scrub. The follower stays ready, the operator empties the leader's disk, and no node has that entry any more.

**Why no fix exists.** A node learns of silent corruption only by reading the bytes. Whatever it has read before it answers `/readyz`, a byte can change between that read and the loss of the
sibling, and the node's state is the same as without the change. Only the length of that window can be chosen.

| Rejected | Why |
|---|---|
| Watching the file's modification time | It shows only a write by another process, such as the scenario's, and no fault of a disk |
| Verifying the history in `/readyz` | It takes minutes at the history's real size, and a load balancer polls every second |
| Scrubbing without a pause | It takes up to 100 MB/s of the log's disk for good, and the window is still one pass |

The scrub limits the window to a day. `kupari verify` on the sibling limits it to the time of that command, before a planned rebuild. The index keeps the entry's ids, so nothing is paid twice.

**Tests.** `known/ready_with_unread_damage` is an expected failure.
