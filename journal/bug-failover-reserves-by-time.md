# A new leader reserves funds that no scan had reserved (open)

**Found by** the model that wrote [an earlier fix](bug-failover-drops-reservation.md).

**How it showed.** While an empty header lacked a quorum, a member accepted an unfunded `refuse` payment, a `low` one and a `high` one. After a failover, the `low` one was paid and the `high` one refused.

**Cause.** A new leader takes the time of the last scan from the payments of the pending batch. An empty header has none, so every queued payment counts as scanned.
Nor does the queue show which payments one scan saw together, after a batch had been pending.

**Not fixed.** Assuming no scan instead would drop real reservations. It needs the time of each scan in the log and the snapshot.

**Tests.** `known/failover_reserves_for_later_payment --unscanned`, an expected failure.
