# A power loss hid the loss of an accepted payment

**Found by** a model that reproduced the documented limits.

**How it showed.** A member's only node accepted a payment without a quorum. A power loss reverted `durable-end`, and the disk destroyed the synced frames at the log's end. The payment was gone, and no rollback was reported. The test had been changed to accept a `member.restarted` event.

**Cause.** [That record](damaged-log-end.md) is synced once per generation, so the destroyed frames looked torn.

**Fix.** A node without siblings syncs the record before it answers that a payment is queued or pending. Another thread does that, for all answers that wait, so no signature waits for it. The payment is still lost with its only copy, but the feed reports the rollback.
Syncing only without a quorum would have left the time until the next header reaches another member, in which the last frame is the likeliest to be damaged.

**Cost.** One more sync before such an answer, on members with one node. It was not measured at full size.

**Test.** `known/unnoticed_rollback_loses_queue --power-loss` requires `member.rolled_back` again. It traces the node's system calls, and reverts the record unless the node has synced it.
