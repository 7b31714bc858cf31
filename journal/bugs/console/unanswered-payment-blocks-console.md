# One unanswered payment blocked the console for every payee

A model that tested the console found it. A payment got no answer, the member lost its disks, and the payee was offline. The console could then pay nobody.

**Cause.** Retry and Dismiss start with a payment check, which gets `not_ready` until that payee returns. "Dismiss anyway" appeared only after a rejection.

**Fix.** It also appears after `not_ready`.

**Cost.** "Dismiss anyway" does not stop the payment, and the console says so. A new payment to that payee still needs a successful check.

**Test.** "an unanswered payment to an offline payee blocks no other payee" in `console/test/rollback.test.js`.
