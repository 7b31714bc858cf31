# A repair drops a queued refund

**Found by** a model that tested the operator's tools.

**Symptom.** After a node had given up a readable log, a refund that had got 202 got 404, and had no event.

**Cause.** The requeue applied the rules of a new submission. It took the temporary error of a refund during a recovery for final, and deleted the log. The same held for an id of an earlier release, and for refunds of over 100 payments.
Its chunks of 1,000 could also split an atomic request, and it did not suspend the payments of a token that had been revoked since.

**Fix.** A requeued payment was admitted once, and is exempt. It waits for a confirmation, which checks a refund again. Any rejection except an id conflict keeps the log for the next start.
A chunk ends only between atomic requests. A payment of a token whose name is among the revoked ones waits for an approval.

**Cost.** That approval is needless if the name was revoked and reused before the payment.

**Tests.** `operator/repro_repair_drops_queued_refund.py`, `chunk_ends_only_after_an_atomic_group`.
