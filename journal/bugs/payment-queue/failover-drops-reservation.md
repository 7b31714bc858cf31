# A failover gave a waiting payment's funds to a later one

**Found by** a model that tested the fixes of the queue, of payment files and of cancellations.

**How it showed.** A funded payment waited for another's funds check. After the leader was killed, a later `high` payment took its funds, and it was refused.

**Cause.** Reservations were only in the leader's memory. A reset of the queue's index, as after a confirmation, dropped them too.

**Fix.** A new leader derives them from the replicated queue, in the order of the due times, from the first unfunded `refuse` payment up to the last scan. A reset keeps them.
Replicating them would need a new record and snapshot field.

**Cost.** A new leader sorts the queue once; that was not timed. Payments that the old leader would have scanned together reserve by time instead of priority, if they follow an undecided refusal.

**Tests.** `known/failover_drops_reservation`, `reservation_survives_a_failover_and_a_reset` and `reset_changes_no_outcome`.
