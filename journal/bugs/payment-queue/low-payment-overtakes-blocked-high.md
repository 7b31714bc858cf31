# A low payment took the funds of a blocked high one

**Found by** a model that tested the fixes of the queue and of payment files.

**How it showed.** While a funded `high` payment [waited for another's refusal](later-payment-takes-funds-of-refused.md), an older `low` one was paid with its funds.

**Cause.** A blocked payment reserved nothing, and the `low` one was exempt because it was due before the refusal.

**Fix.** A scan reserves the amounts of the blocked payments in their order. An exempt payment is batched only from the remainder, and otherwise waits for the round.

**Cost.** A scan that reaches an exempt payment reads the blocked ones before it. Throughput was not measured.

**Tests.** `known/low_payment_overtakes_blocked_high` and `blocked_payment_keeps_its_funds_from_later_ones`.
