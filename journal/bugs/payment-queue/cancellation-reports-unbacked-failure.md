# A cancellation reported an expiry that no other member had stored

**Found by** a model that tested the queue's fixes.

**How it showed.** A member without a quorum answered a cancellation with "the payment is expired", and lost every disk. A repeat of the id was then
paid.

**Cause.** Only an answer with the status `cancelled` waited for the backup of failed ids.

**Fix.** Every answer to a cancellation that shows a failed payment waits for it.

**Cost.** Without a quorum, such a cancellation gets 503 instead of 409.

**Tests.** The scenario `known/cancellation_reports_unbacked_failure`.
