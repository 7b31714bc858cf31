# An upload below 2 kB/s never arrived

**Found by** a model that read the ledger's limits.

**How it showed.** An endorser on a slow link could not deliver a large batch to a seal, which then omitted a saved payment.

**Cause.** Three limits assumed 2 kB/s: the ledger's timeout, the client's, and the 32 blocks for which a transaction's reference height is valid.

**Fix.** The ledger closes only an upload that stalls for 30 s. It checks the reference height against the start of an upload that has its sender's credentials. The client cannot see an upload's progress, so it doubles a large upload's time after each timeout, down to about 30 bytes per second.

Resumable parts were rejected: they need a new transaction, and memory that outlasts a connection.

**Cost.** A trickling upload keeps its connection until it is evicted. After repeated timeouts, a client notices a hung proxy later.

**Tests.** `large_upload_arrives_at_1000_bytes_per_second`, which was an expected failure, `slow_upload_gets_more_time_after_each_timeout` and `reference_height_does_not_expire_during_the_upload_of_its_sender`.
