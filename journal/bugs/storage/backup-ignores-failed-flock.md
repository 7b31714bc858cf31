# A backup took another backup's lock, or a failed `flock`, for heartbeats

**Found by** a model that tested [the fix for a failed open](backup-ignores-unreadable-lock.md).

**How it showed.** A follower was paused, and its member acknowledged a payment. A backup of that follower exited 0 without the payment, if another backup ran at the same time,
or if one `flock` failed with ENOLCK.

**Cause.** The probe of a lock takes that lock for an instant, which another probe saw as the node's. An error counted as a released lock. One wrong answer looks like two heartbeats.

**Fix.** Probes exclude each other with a lock on `log-0`, which no node locks, and an error of `flock` fails the command. EBADF still counts as unlocked:
according to flock(2), NFS refuses every exclusive lock on a read-only descriptor, and a copy there must stay usable. NFS was not tested.

**Cost.** A command that is paused inside its probe makes the others fail after 10 s.

**Tests.** The scenario `known/backup_ignores_failed_flock`, also with `--concurrent`.
