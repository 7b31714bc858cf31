# A later payment takes the funds of one that is being checked

**Found by** a model that tested the queue's fixes.

**How it showed.** Right after a deposit, one request had a `high` payment with `refuse` that needed the deposit, and a small `low` one. The `low` one
was paid, and the other refused.

**Cause.** The scan passes over a payment while its funds round runs, and batches later ones.

**Fix.** Later payments wait. Holding the later payments during a round would let a steady stream of unfunded `refuse` payments block them for good, so each
waits only for those that were due no later than itself.

A round also never ended on a member that kept lagging, because each repeated report had newer totals. After its timeout it now ends with a bound on the
missing funds, taken from a quorum's reports, and refuses what exceeds that bound.

**Cost.** A payment behind an unfunded `refuse` payment waits for up to two rounds, each of which takes 5 s in a ledger outage. It waits longer while
the member lacks known funds that would cover the earlier payment. Throughput was not measured.

**Tests.** `known/later_payment_takes_funds_of_refused`, and those in `batch_builder/tests.rs`.
