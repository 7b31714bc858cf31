# After a recovery, an id with another date was reported as saved

**Found by** a model that tested payment files, by reading.

**Symptom.** A member lost its disks. Next month's rent was then submitted under last month's id, got `saved` instead of 409, and was never paid.

**Cause.** A receipt has no private fields, so a repeat of a recovered payment was compared only in its public ones.

**Fix.** A payment is due before it is paid, and so before it is recovered. A `process_after` that is over five minutes later than the recovery conflicts. Such a payment that is already queued is refused when the receipt arrives.

**Still open.** Another date before the recovery, or another private field, is not noticed. That needs the fields in the [segments](../../decisions/segments-at-successors.md), and a recovery that reads all of them, which was rejected for its cost. A payee's receipt can never supply them.

**Tests.** `record/recovered_id_hides_another_date`, whose case `--past` is an expected failure, and `record/slow_clock_rejects_recovered_repeat`, which checks that a wrong clock causes no conflict.
