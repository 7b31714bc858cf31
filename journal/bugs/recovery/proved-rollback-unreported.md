# A member proved its own rollback, but did not report it

**Found by** a model that tested the known limits.

**Symptom.** A member started from a plain copy and found its signature on a header that the copy lacked. It abstained, but its feed had no `member.rolled_back`, and it paid a
cancelled payment from the old queue.

**Cause.** That evidence set only the abstention, instead of going through `report_rollback` like all other evidence.

**Fix.** It now makes a report due, and the leader records `ReportRollback` before it ends the first step of the recovery. Reporting while the certificate is applied would have
added an event when an old log is replayed, so siblings' histories would differ. The evidence now also counts if the copy is from a time at which the member abstained.

**Cost.** Clients must confirm the queue after such a rollback, as after any other.

**Tests.** `member_that_has_not_paid_finds_its_rollback_by_its_own_share`, which used to require that nothing is reported, and the scenarios `sole_writer_rollback_unreported` and
`plain_copy_pays_cancelled_payment --busy`.
