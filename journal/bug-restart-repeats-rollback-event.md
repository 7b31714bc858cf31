# A restart before a forgotten header was certified repeated `member.rolled_back`

**Found by** models that saw two events after one restore and a restart. Their runs were not kept. This sequence was found by reading the code, and 56 restarts
at other moments of a recovery gave one event each.

**How it showed.** A restored member adopted a forgotten header that another member had locked, and restarted before that header had a quorum.

**Cause.** A recovery [resumed a report](bug-rollback-reported-twice.md) only if it interrupted the first step of another. The certificate then showed the chain to
be ahead of the queue, which counted as a new rollback.

**Fix.** The report is also resumed while the adopted header is uncertified. The member has built no header and accepted no payment since.

**Cost.** A volume snapshot from that time, put back later, adds no second event. It has the first event and the held queue, and the member abstains anew.

**Not covered.** By reading, a forgotten header that the recovery did not hear of, and that appears after a restart, is reported again. That cannot be told from
a second rollback.

**Tests.** The scenario `known/restart_repeats_rollback_event`.
