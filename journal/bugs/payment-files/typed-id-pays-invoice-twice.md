# Two clerks paid one invoice twice if one typed an id

**Found by** a model that tested the console.

**How it showed.** Both checks preceded both submissions, and both were paid.

**Cause.** Only an equal derived id made the check and the submission atomic.

**Fix.** A check returns the leader's count of checked submissions, and the console submits with it. The leader rejects a stale count, and the console checks again.

**Cost.** One more check when two clerks submit at the same moment.

**Tests.** The concurrent payments with typed ids in `console/test/duplicates.test.js`.
