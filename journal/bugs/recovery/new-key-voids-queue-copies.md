# A new key voids the copies of a sole writer's queue

**Found by** a model that tried to break those copies on real processes.

**How it showed.** A sole writer queued a payment, replaced its key with an intact disk, and later lost that disk. The payment got 404, while one that was queued after the replacement returned.

**Cause.** A thief could forge copies under an earlier key, so `queue_fetcher.rs` ignored those. `queue_copier.rs` kept `copied_index` across the replacement, so it copied nothing again.

**Fix.** The log has the key version for which the copies were made. A sole writer that finds another one copies its queue, its tokens and its alert again, in the background.
The fetch also pages past copies that do not count. A full page of those had ended it, which would have hidden the new ones.

**Cost.** One more copy of the queue at each holder.

**Tests.** `keys/new_key_voids_copies_of_the_queue`, and `copy_under_a_replaced_key_is_ignored_and_hides_no_later_page`.
