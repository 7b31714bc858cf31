# A failed id fails differently after a rollback

Fixed since, with the record `RepeatFailure`. See [the decision](../../decisions/requeue-and-restore.md).

**Found by** a model that checked clients' records against the promises.

**How it showed.** A member cancelled one withdrawal, let another expire, saved a larger one and lost its disk. The retries of the first two were refused as `possible_duplicate`. No funds moved.

**Cause.** By reading, `fail_payment` in `state/rollback.rs` replaces every failure of a payment that fits a forgotten sum, even one that other members had stored.

**Still open.** No fix was attempted. The record would have to mark a stored failure, so that old logs replay to the same history.

**Test.** `known/failed_id_becomes_possible_duplicate` is an expected failure.
