# Waiting payments kept a funded one out of the queue

**Found by** a model that tested the known limits.

**Symptom.** With 250,000 unfunded payments queued, a funded `high` one got `queue_full`.

**Cause.** One limit applied to every new payment.

**Fix.** Beyond the limit, the queue admits 10,000 more payments that are due and that the balance covers together. The next batch takes them.

**Cost.** A queue can hold 4% more payments and 8 MiB more text. A payment that loses its funds to an earlier one stays in the reserve until it is funded or fails.

**Tests.** `full_queue_admits_only_due_payments_up_to_the_balance_and_the_reserve`, and the scenario `known/waiting_payments_block_funded_ones`.
