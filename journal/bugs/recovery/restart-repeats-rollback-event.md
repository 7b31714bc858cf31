# A restart before a forgotten header was certified repeated `member.rolled_back`

**Found by** models that saw two events after one restore and a restart. The first sequence below was then found by reading the code, and the second by a model
that checked recorded client histories. 56 restarts at other moments of a recovery gave one event each.

**How it showed.** Another member had locked a header that a restored member had forgotten. The restored one restarted after the first step of its recovery. It had
either adopted that header, which still lacked a quorum, or not heard of it.

**Cause.** A recovery [resumed a report](rollback-reported-twice.md) only if it interrupted the first step of another. The header then counted as a new rollback.

**Fix.** At the end of that step, a member that has reported a rollback records the index of its skip. An unknown header there or at the previous index, or a seal that executes it,
is no new rollback, but a higher one is. Such a header restarts the abstention, because the disks may be a snapshot from during the recovery.
Resuming the report in the later steps too was rejected: a snapshot from that time, put back after further payments, would add no event.

**Cost.** The state has one more option.

The first version recorded the index of an adopted header, so its forgotten successor was reported again. Its author found that by reading.

**Tests.** The scenarios `known/restart_repeats_rollback_event` and `known/restart_after_skip_repeats_rollback`, and
`successor_of_an_adopted_header_restarts_the_abstention_but_is_no_new_rollback`.
