# A dismissed payment was paid after the loss of every disk

**Found by** a model that reviewed the backup of cancellations.

**Symptom.** A member of three nodes had no quorum, and answered a submission with `expired`, which is how the console dismisses a payment. It then lost every
disk, and paid a delayed request with that id.

**Cause.** Only the answer to a cancellation waited until other members had stored the id's hash.

**Fix.** The answer to a submission waits in the same way if any of its payments has failed.

Reads that show a cancellation, a refusal or an expiry wait too. The replicated state has the backed-up length of the log, and a read waits only for a hash after it. So a new
leader without a quorum still shows the older failures.

**Cost.** Such an answer takes a round trip and a sync at a quorum, and is 503 without one. The failure has taken effect by then. Without a quorum,
the feed stops before such an event; right after an upgrade, that is the first refusal or expiry in the log.

**Tests.** The scenario `known/reported_failure_forgotten`. `--lookup` covers the reads.
