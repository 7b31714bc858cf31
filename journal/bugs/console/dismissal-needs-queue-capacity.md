# The console could not dismiss a payment while the queue was full

**Found by** a model that tested the clients.

**How it showed.** By reading the code: a dismissal is an expired payment, and got `queue_full` unless its amount was funded.

**Cause.** The queue's reserve admitted only funded payments.

**Fix.** It also admits expired ones.

**Cost.** They share the reserve until they fail.

**Tests.** `full_queue_admits_expired_payments_up_to_the_reserve`.
