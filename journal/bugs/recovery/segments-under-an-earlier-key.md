# Segments stay under the key that first encrypted them

**Found by** the model that built [segments](../../decisions/segments-at-successors.md), by reading. Another model reproduced both cases in the simulator.

**How it shows.** Both need a loss of all disks after a key replacement, and a payee that does not return the ids.

- After a lost key, the firm cannot read its earlier segments, although its disks had every batch for as long as it ran with the new key.
- After any replacement, it does not pass a gap that an earlier segment declares, so the later ids of that payee do not return.

**Cause.** A successor's copy only grows, so that a thief cannot replace a segment. Nothing sends a batch twice.

**Still open.** Three fixes were considered, and none was built.

| Option | Why not |
|---|---|
| Each successor starts a new copy at each key | New batches wait behind the whole history, at 2 GiB a day. By calculation, a year of an average member's payments at the peak load takes over a month. Recent ids, which clients retry, would have no segment meanwhile. |
| Trust a gap under an earlier key | A thief and one dishonest holder could make the firm give up ids that honest holders have. |
| Successors start a new copy one at a time, while the other two take the new batches | This should work. It needs a key version in the index key, the record and both messages, a reader that falls back to the earlier copy, and a share of the quota. That was too much new mechanism to test in the time left, for a fault that needs three failures. |

**A related suspicion was wrong.** Copies of receipts are not replaced when their holders lose their disks, but the refilled segments have the same ids: `ids_of_an_offline_payee_survive_the_disk_loss_of_every_holder_of_their_copies` passes without a change.

**Tests.** The expected failures `ids_from_before_a_lost_key_return_from_segments` and `ids_after_a_lost_one_return_from_segments_under_a_replaced_key`. Their controls pass.
