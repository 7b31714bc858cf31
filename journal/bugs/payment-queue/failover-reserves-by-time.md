# A new leader reserved funds that no scan had reserved

**Found by** the model that wrote [an earlier fix](failover-drops-reservation.md). A model that tested the queue found the second trigger.

**How it showed.** While an empty header lacked a quorum, a member accepted an unfunded `refuse` payment, a `low` one and a `high` one. After a failover, the `low` one was paid and the `high` one refused. An incoming payment before a failover also cost a payment its reservation.

**Cause.** A new leader derived the claims from the queue and the current balance, which do not show what each scan saw.

**Fix.** The leader logs the claims that a scan changes, and snapshots have them. The derivation is removed.

**Cost.** One record per scan that changes a claim, and a snapshot field. Earlier data has no claims, so the first scan after an upgrade goes by priority.

**Tests.** `failover_changes_no_outcome`, `known/failover_reserves_for_later_payment --unscanned` and `known/failover_after_receipt_drops_reservation`.
