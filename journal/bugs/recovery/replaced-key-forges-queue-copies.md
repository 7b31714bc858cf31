# A replaced node key forged copies of the queue

**Found by** a model that tested the [copies of a sole writer's queue](../../decisions/copies-of-a-sole-writers-queue.md).

**How it showed.** A sole writer's key was stolen and replaced, and its disk was lost. One dishonest member with the old key returned forged holds that reserved the whole balance, so the firm paid nothing.

**Cause.** The fetch trusted every key since the end of the log, and each new copy prolonged it.

**Fix.** A copy counts only under the present key.

**Cost.** A new key right after the disk loss lost the queue, until [f + 1 holders could vouch for a copy](queue-copies-depend-on-three-holders.md).

**Tests.** `peers/replaced_key_forges_queue_copies_forever`, and `copy_under_a_replaced_key_is_ignored_and_hides_no_later_page`.
