# Repeating 60 old ids deposed the leader

**Found by** a model that tested the system under stress.

**Symptom.** One request repeated one id from each of 60 large batches. Another payment waited 2.3 to 3.2 s, and the member changed its leader.

**Cause.** Finding a payment decodes its batch, and one step did that for every id of every call that it answered.

**Fix.** Submissions, lookups, confirmations and cancellations take turns in `clients/lookups.rs`, one entry each. A step stops after about 8,000
payments, and a pause follows. A new payment never waits there. The other payment then took 0.1 s, in a development build.

**Cost.** Such a request takes up to half as long again, and gets 503 if it outlasts its `wait` by 9 s, or by 5 s on a follower. An id that is repeated in
another Unicode form than a stored one outside NFC is still resolved within one step.

**Tests.** The scenario `stress/replay_deposes_leader`.
