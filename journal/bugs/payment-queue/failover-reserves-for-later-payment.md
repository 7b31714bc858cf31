# A new leader reserved an earlier payment's funds for a later one

**Found by** a model that tested [the previous fix](failover-drops-reservation.md).

**How it showed.** Without a quorum, a member accepted a funded `high` payment, an unfunded one and a `low` one. After a failover, the `low` one was paid and the `high` one refused.

**Cause.** The derivation skipped the payments before the first unfunded one without subtracting their amounts.

**Fix.** It subtracts them.

**Cost.** None known.

**Tests.** `known/failover_reserves_for_later_payment`.
