# Each confirmation rescans the queue

Fixed since: the batch builder remembers which held payments it has dropped, and a confirmation returns only that one. The rest of this page describes the fault.

**Found by** a model that read `confirm_payment`. Another measured it on real processes.

**Symptom.** After a rollback, one confirmation took 0.4 ms of the leader's CPU time with 1,000 queued payments, and 49 ms with 200,000. At that rate, confirming them all in sequence takes hours. No answer was wrong.

**Cause.** A held payment leaves the batch builder's index, and only `BatchBuilder::reset` brings it back. The next scan then reads the whole queue.

**Why it is open.** Inserting only the confirmed payment needs a record of which ones have left the index, because a duplicate entry would be batched twice.
The reset also discards undecided failures, and checks a confirmed scheduled payment against the failed ids. That risk of a wrong payment was judged worse than the delay, so no fix was built.

**Test.** The open case `known/confirmation_rescans_queue`.
