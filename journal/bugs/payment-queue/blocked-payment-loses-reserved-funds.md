# Reservations during a funds check were lost or stale

**Found by** a model that tested the fixes of the queue, of payment files and of the console.

**How it showed.** While a payment awaited its refusal in a ledger outage:

- two `low` payments took the funds of an earlier, funded `high` one;
- a payment of 0.01 expired on a full account, because a cancelled payment still reserved the balance;
- a funded payment was refused, because a later `high` one took its funds.

**Cause.** The [previous fix](low-payment-overtakes-blocked-high.md) stored blockers, amounts and deadlines in three collections, and merged them into each scan. Nothing updated them after a cancellation or a deposit, and
they reserved only against payments that sort later.

**Fix.** The three collections are gone. A waiting payment stays in the scanned list with one marker, and each scan derives the reservations from the queue and the balance, in the order in which the payments were ready.
A payment that lacks only reserved funds blocks nothing, because two such payments could wait for each other.

**Cost.** Each scan reads all waiting payments, so every 500 of them delay the next scan by 1 ms, and by at most 500 ms. The end of a round lifts the delay. Throughput was not measured.

**Tests.** `known/blocked_payment_loses_reserved_funds`, `known/stale_reservation_expires_funded_payment`, `known/later_high_payment_takes_blocked_funds`, and
`funds_check_delays_payments_but_changes_no_outcome`, which compares 300 random runs with a model whose refusals take no time.
