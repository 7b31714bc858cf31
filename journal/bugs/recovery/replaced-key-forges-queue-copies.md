# A replaced node key forged copies of the queue

**Found by** a model that tested the [copies of a sole writer's queue](../../decisions/copies-of-a-sole-writers-queue.md).

**How it showed.** A sole writer's key was stolen and replaced, and its disk was lost. One dishonest member with the old key returned forged holds that reserved the whole balance, so the firm paid nothing.

**Cause.** The fetch trusted every key since the end of the log, and each new copy prolonged it.

**Fix.** A copy counts only under the present key.

**Cost.** A new key right after the disk loss loses the queue, with a reported rollback. `queue_of_a_sole_writer_survives_its_disk_and_a_new_key` is an expected failure.

**Tests.** `peers/replaced_key_forges_queue_copies_forever`, and `copy_under_a_replaced_key_is_ignored`.
