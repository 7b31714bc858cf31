# A new key voids the copies of a sole writer's queue

**Found by** a model that tried to break those copies on real processes.

**How it showed.** A sole writer queued a payment, replaced its key with an intact disk, and later lost that disk. The payment got 404, while one that was queued after the replacement returned.

**Cause.** A thief could forge copies under an earlier key, so `queue_fetcher.rs` ignores those. `queue_copier.rs` keeps `copied_index` across the replacement, so it copies nothing again.

**Still open.** No fix has been tried. At its first start with a new key, a sole writer should copy its unfinished payments again.

**Test.** `keys/new_key_voids_copies_of_the_queue`, an expected failure.
