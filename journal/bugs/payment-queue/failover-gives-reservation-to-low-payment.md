# A new leader dropped a reservation because of an earlier `low` payment

**Found by** a model that tested [the previous fix](failover-reserves-for-later-payment.md).

**How it showed.** One scan saw a `low` payment, an unfunded one and a `normal` one, and reserved the balance for the last. After a failover, it was refused.

**Cause.** The derivation subtracted each payment before the first unfunded one from every claim, whatever their priorities.

**Fix.** It is subtracted only from claims of the same or a lower priority.

**Cost.** The queue does not show whether the `normal` payment was in that scan or a later one, so this is [still a guess](failover-reserves-by-time.md).

**Tests.** `known/failover_gives_reservation_to_low_payment`.
