# A repeated cancellation was confirmed without a backup

A model that tested the ledger found it. An id was cancelled before an upgrade and again after it. The second answer was 200, which means that
a quorum has the hash, but a retry was paid after the member lost its disk.

**Cause.** Only a new failure added a hash to the log of failed ids, so the answer waited for the replication of an empty log.

**Fix.** The cancellation of a cancelled id adds its hash if the log lacks it. A failure from before the upgrade that no client cancels again
still has no hash, because the log is not initialized from the history.

**Cost.** A repeated cancellation reads one history entry and scans at most 32,768 hashes.

**Tests.** `repeated_cancellation_logs_a_missing_fingerprint_once` and the scenario `known/upgrade_forgets_cancelled_id`.

**Expected failures.** `known/upgrade_forgets_cancelled_id --not-repeated` shows the failure without a hash.
