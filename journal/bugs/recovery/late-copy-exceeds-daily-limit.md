# A late copy lets a token exceed its daily limit

**Found by** a model that read the requeue, and reproduced in a unit test.

**How it showed.** A token with a limit of 100 queued 80 after a rollback. Its payment of 80 from before the rollback then returned, and needed no approval.

**Cause.** A returned payment was admitted before, so no limit applies to it again. It counts toward the limit only from its requeue.

**Still open.** Two fixes were considered and not built. Refusing a limited token until the copies are applied would stop it for as long as any id is forgotten.
Suspending a returned payment beyond the limit would suspend many that are within it, because it counts as of its return, and recovered payments count toward every restored token.

**Test.** `late_copy_does_not_exceed_the_daily_limit_of_its_token`, an expected failure.
