# Two nodes that each lacked another history entry both gave up their logs

**Found by** a model that tested storage and replication.

**How it showed.** Both nodes of a pair started without an index, and each had one corrupt entry. After 10 and 20 s both had an empty state, and a payment that got 202 was gone.

**Cause.** A node that [waits for an entry](../storage/log-without-history.md) was connected, but ignored its sibling's requests.

**Fix.** It answers them from its history file, also while it verifies the intact part. That needs no index, because the requested position has the checksum that the frame continues.

**Cost.** None.

**Tests.** The scenario `known/mutual_refill_discards_logs`.
