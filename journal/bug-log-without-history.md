# A node without its history and its index gives up a newer log

**Found by** a model that tested the storage fixes. It is open.

**Symptom.** A pair's sole writer loses `history` and `index/`. Its intact log goes to `damaged/`, the sibling's older log wins as a reported rollback, and a payment that got 202 is gone.

**Cause.** A snapshot is usable only with the history before it, or with an index of that history. Without either, the node cannot tell which ids it has paid.

**Why it is open.** If the sibling's history ends before the snapshot's position, the missing entries exist nowhere, and the log cannot be continued. If it reaches that position, the node could copy it before it opens its log.
That needs a start-up phase with links but no state, and a rule for how long to wait for a sibling. It was not attempted.

**Test.** The scenario `known/lost_history_and_index_discard_log`, as an expected failure.
