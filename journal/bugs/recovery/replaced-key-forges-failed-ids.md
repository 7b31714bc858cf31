# A stolen node key removed cancellations, and held payments after its replacement

**Found by** a model that tested with a dishonest member, and by reading.

**How it showed.** A member with a replaced key returned a forged log of failed ids, which held every payment of a firm with intact disks, again after each reconciliation. A thief's unreadable copies had the same effect once.
Before the freeze, a thief could replace the stored cancellations without a trace.

**Cause.** The tag's key was the first secret for good. Unreadable copies counted as lost ids even without a rollback. A backup replica took any longer log.

**Fix.** In format version 9, the tag is under the present key, and each key adds a marker to the log. A copy under an earlier key counts only if no log shows that the present key has run, and leaves a gap only after a rollback. Unreadable copies matter only after a rollback.
A backup replica refuses a log that lacks a stored entry at its index or a higher one, unless the log has evicted it. An honest owner then appends those entries.

**What failed.** The first fix ignored such a copy without a reported rollback. A reverted volume then lost a revocation, which signs no header (`keys/new_key_hides_rollback_of_revocation`).
So at the first start with a new key, a thief could still make ids that it guessed fail, which [was fixed later](replaced-key-cancels-guessed-ids.md).
Accepting only extensions would exclude a replica for good after an honest divergence. Requiring only a superset lets a thief move an entry down, and then evict it without a gap.
A copy that is fetched in a handover got that check [only later](handover-removes-cancellations.md).

**Cost.** One entry per key replacement. A firm that later loses a key and its disks together then always needs a reconciliation, because its log is not empty.

**Tests.** `keys/replaced_key_holds_every_payment`, `keys/thief_copy_gets_honest_members_banned --kept-data --no-operator`, and `payments/failure_backup/tests/stolen_keys.rs`.
