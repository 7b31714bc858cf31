# A backoff prevented the bandwidth tests that could end it

**Found by** a model that reviewed the [backoff](../../decisions/backoff.md), before its release. No run of a network has shown it.

**Symptom.** During a backoff, a member with two slow bandwidth tests kept reporting `low_bandwidth` after its link had recovered.

**Cause.** No test started during a backoff. Such a member counts as absent once its link has been reopened, so enough of them could keep the quorum minimal, and the backoff active, for as long as the load lasted.

**Fix.** During a backoff for absent members, a member whose quality follows from slow tests alone repeats them, normally every 20 s. It sent those reports anyway, so the cost is one acknowledgement per peer.

**Test.** `member_with_slow_tests_is_retested_during_a_backoff`.
