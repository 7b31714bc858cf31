# A submission without a check did not outdate a run's check

**Found by** a model that tested payment files.

**Symptom.** An ERP paid an invoice through the API after a run had checked it. The run paid it again.

**Cause.** The leader counted only checked submissions, because counting all would let steady payments outdate every check.

**Fix.** The leader keeps its latest 4,096 unchecked payments. The node that takes a checked submission fetches those since the check, and compares them by the duplicate rule.
That need not be atomic: an unchecked payment that overlaps with the request is paid in either order. Computing fingerprints for every payment would have slowed all submissions, and checking each request again would have doubled a run's work.

**Cost.** One more call to the leader for each checked submission, and the memory of those payments. A run checks again after 4,096 payments of other clients. It applies from format version 9.

**Tests.** The scenario `files/plain_submission_outdates_no_check`, and `unchecked_payments_are_listed_until_one_is_dropped`.
