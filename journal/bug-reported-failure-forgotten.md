# A dismissed payment was paid after the loss of every disk

**Found by** a model that reviewed the backup of cancellations.

**Symptom.** A member of three nodes had no quorum, and answered a submission with `expired`, which is how the console dismisses a payment. It then lost every
disk, and paid a delayed request with that id.

**Cause.** Only the answer to a cancellation waited until other members had stored the id's hash.

**Fix.** The answer to a submission waits in the same way if any of its payments has failed.

**Still open.** Lookups, checks, searches and the feed show a failure at once. Making them wait would end reads without a quorum, because a new leader cannot tell which
of its old failures a quorum has. That needs the backed-up length in the replicated state, and each failure's position in it.

**Cost.** Such an answer takes a round trip and a sync at a quorum, and is 503 without one. The failure has taken effect by then.

**Tests.** The scenario `known/reported_failure_forgotten`. With `--lookup` it is an expected failure.
