# A log that lost its end counted as intact

**Found by** a model that tested restores, and one that reproduced the documented limits.

**How it showed.** An honest member endorsed a payment. Its newest log file was then truncated, zeroed from some offset on, removed, or got
one wrong byte in its last frame. The node started without a repair and endorsed a second payment of the same funds, and both were saved.
With a cancellation in the last frame, the cancelled payment was paid.

**Cause.** Only a valid frame after an invalid one counted as corruption. Every other end was taken for a torn write, or for the real end.

**Fix.** The file `durable-end` gets the log's end after each sync and before the acknowledgement. A log that ends before it is repaired and gets the
restore marker. So does a log of format version 4 without that file. A running node that finds its files changed writes the record again, in
case that was reverted too. The record also shows when only the previous generation is damaged, which no longer counts as a rollback.

| Option | Result |
|---|---|
| Every incomplete last frame is a rollback | In a trial, a torn frame on every node stopped the network |
| A commit marker in the log, after the frame | In a trial, small commits took 1.2 to 1.6 ms instead of 0.9 to 1.1. Whatever zeroes the frame zeroes the marker |
| A synced record in another file | Not built: two syncs per commit |
| A record in another file, synced once per generation | Chosen |

**Cost.** One buffered write of 512 bytes and two `stat` calls per commit, and one sync per snapshot. Deleting `durable-end` counts as a rollback of that node.

**What remains.** A power loss can revert the record by the write-back delay. If the disk also destroys the synced frames at the log's end, those of that period
look torn. Only a second sync per commit would close that.

**Tests.** `storage::tests::lost_writes`. `bit_flip_in_the_log_loses_the_frames_from_there_on_and_marks_the_log` replaces a test that required
a corrupt last frame to go unreported. The crash tests now also assert that no failed operation or power loss marks the log.

Its scenarios include `known/corrupt_last_frame_undoes_cancellation` and `restore/truncated_log_allows_double_spend`.

That remainder [was closed later](power-loss-hides-damaged-acceptance.md) for accepted payments.
