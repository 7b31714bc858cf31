# A refilled node of a pair reported a rollback after its own claim

**Found by** the simulator, at seed 3196.

**Symptom.** A pair's leader crashed while an emptied sibling was rejoining. After both had recovered, the member reported a rollback, although the leader's disk was intact.

**Cause.** The refilled node won the joint recovery and stored a record that named it. That claim did not finish. The next one found a record whose only writer had a log that was still marked as being refilled.

**Fix.** The winner of a recovery that is no rollback has a durable log that includes an intact one. It now counts as intact from its proposal on, instead of from its first term.

Preferring the intact log would not be enough: the refilled one can be longer, and may then have the only copy of an entry that an old disk lacks.

**Cost.** None known.

**Tests.** `refilled_node_that_repeats_its_recovery_claim_reports_no_rollback`.
