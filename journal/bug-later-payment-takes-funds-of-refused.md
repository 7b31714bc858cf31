# A later payment takes the funds of one that is being checked (open)

**Found by** a model that tested the queue's fixes.

**How it showed.** Right after a deposit, one request had a `high` payment with `refuse` that needed the deposit, and a small `low` one. The `low` one
was paid, and the other refused.

**Cause.** The scan passes over a payment while its funds round runs, and batches later ones.

**Fix.** None yet. Holding the later payments during a round would let a steady stream of unfunded `refuse` payments block them for good, so each must
wait only for the rounds that precede it.

**Cost.** None.

**Tests.** The expected failure `known/later_payment_takes_funds_of_refused`.
