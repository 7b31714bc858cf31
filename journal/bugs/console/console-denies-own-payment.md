# The console said "nothing more was paid" about the payment that it had just made

**Found by** a model that tested the clients.

**How it showed.** The node with the open request was killed, and a proxy repeated the request on a sibling.

**Cause.** The console took `Idempotent-Replayed` on its first attempt as proof of another clerk's submission.

**Fix.** A browser cannot see a proxy's retries, so the heading is true of both cases: "Submitted more than once, but paid at most once".

**Cost.** The heading no longer says who submitted first.

**Tests.** `known/console_denies_own_payment`.
