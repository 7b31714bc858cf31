# One start with a wrong clock exhausted a quota for copies

**Found by** a model that tested the rule for a [second copy](../../decisions/second-copy-before-saved.md).

**How it showed.** A node charged the quota while its clock was 30 days ahead. After the correction, payments to an offline payee stayed `pending` or `queued`.

**Cause.** The quota stored the date on which it would be whole, and that never fell.

**Fix.** It stores its debt and the time of the latest charge. Distance from that time, in either direction, refills it.

**Cost.** Each jump of a member's own clock can refill its quotas once.

**Tests.** The scenario `core/wrong_clock_exhausts_copy_quota`.
