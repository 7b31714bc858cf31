# A lost or stolen node key broke the backup of failed ids

**Found by** a model that tested key replacements on real processes.

**How it showed.** After `rotate-keys --old-key-lost`, a cancelled id was paid: once because a dishonest member answered a recovery first, and once without an attacker, after an earlier disk loss.
One message from a thief made the firm ban every honest member after the replacement. Another one aborted its node at each cancellation.

**Cause.** A member that had lost a secret merged unverified copies, which could move its log past the verified ones. Its recovered fingerprints no longer matched under the new secret.
A backup replica cannot check a tag, but was blamed for one. The count of a verified copy had no bound.

**Fix.** No entry of an unverified copy is merged. A key without the earlier secrets overwrites the log with padding, so every recovery that lacks the earlier entries finds a gap, and holds the payments.
Recovered fingerprints of another secret are a gap too. So are unverified copies from more than f members, or from one member if the key was lost and nothing shows a finished recovery since.
After a replacement, an invalid tag bans nobody, a recovery keeps the ids of every verified copy, and the owner's signed copy replaces an unsigned one of any length. A count above 2^62 is unverified.
Padding uses the existing record `RecoverFailedIds`, so it works in format version 8. A new record for a gap would have left that version unsafe.

**Cost.** Padding is up to 256 KiB per event at each member (calculated). After a lost key, each later loss of all disks needs a reconciliation, unless the log was empty before. So does a second lost key.

**Still open.** Before format version 9, [a thief can still replace or forge copies](../recovery/replaced-key-forges-failed-ids.md).
Until format version 9 is active, a thief's copy with a count above 2^48 cannot be replaced, so the firm's cancellations get no answer. `member sign` shows a request without secrets, but cannot detect false ones.

**Tests.** In `keys/`: `forged_copy_erases_cancellations_after_lost_key`, `lost_key_forgets_recovered_cancellations`, `thief_copy_gets_honest_members_banned` and `thief_copy_aborts_node_after_replacement`. Two unit tests in `payments/failure_backup/tests.rs`.
