# A wrong clock renews a daily limit, and a check passes what a submission rejects

**Found by** a model that tested the API.

**Symptom.** With a quoted `Idempotency-Key` or a `check_version`, an isolated node with a fast clock paid twice a token's daily limit. A check had no error for an excessive refund or a closed payee.

**Cause.** Plain, atomic, quoted and checked submissions, and checks, each combined the rules themselves. Only the first two checked the clock, and checks omitted refunds, and everything for a token without limits.

**Fix.** `Admission::new` checks the clock, and `Admission::check_payment` has every rule for a new payment. All submissions enter through `Submit::accept`, and every check calls the same two functions.

**Cost.** A check makes one more call to the leader.

**Tests.** `controls/repro_daily_limit_renewed_by_wrong_clock.py`, `controls/repro_check_accepts_excess_refund.py`.
