# A cancellation called a paid payment refused

**Found by** a model that tested the clients.

**How it showed.** A scheduled withdrawal was paid after a backup. After the restore, `kupari cancel` said only "the payment is refused", which means never paid.

**Cause.** The 409 had the status without the refusal reason.

**Fix.** Its detail names `possible_duplicate`, and says that the id may have been paid.

**Cost.** None.

**Tests.** `known/cancellation_calls_paid_payment_refused`.
