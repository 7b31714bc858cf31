# One restore gave two `member.rolled_back` events

**Found by** a model that checked recorded client histories.

**Symptom.** A member was restored while it was cut off, restarted with intact disks, and was then reconnected. Its feed had two events.

**Cause.** The restored log caused the first. The restart began a new recovery, which forgot that, and then found the chain ahead of the disks.

**Fix.** If a recovery interrupts the first step of one that has reported a rollback, the leader records `ResumeRollback`. The member has signed and accepted nothing in between, so the
first report stands. A record is needed because old logs must replay to the same history. A log that is restored again is reported again.

**Cost.** A volume snapshot from within that first step, put back later, adds no second event. It has the first event and the held queue, and the member abstains anew.

**Tests.** `restart_resumes_a_rollback_only_if_the_member_has_signed_nothing_since`, and the scenario `rollback_reported_twice`.
