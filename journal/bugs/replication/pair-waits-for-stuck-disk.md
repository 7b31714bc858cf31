# A pair waited over 2 s when one disk turned slow

**Found by** a model that tested failures under load.

**Symptom.** Each sync of a pair's leader took 2 s. The firm's p99 around the fault was 2.6 s.

**Cause.** A disk counted as slow only after a write of 250 ms and 1.5 s more, however bad it was. A handover and a claim followed.

**Fix.** One write of 600 ms is enough if the other node's writes are quick, and it has three later entries on its disk. Without that lead, a stall of a shared disk that begins between
the two nodes' syncs would look the same. A trio commits without the slow disk, so its rule is unchanged.

**Result.** With a limit of 750 ms, 1.4 s in one run of seven members. On 100 machines, a disk capped at 30 operations/s then cost 2.1 s instead of 6 s, of which
about 0.75 s were the new leader's claim. With 600 ms, one run of seven members had 1.8 s, but on only two cores, so it shows no gain.

**Tests.** `pair_stops_waiting_for_a_stuck_disk_within_a_second` and `common_disk_stall_that_one_write_escapes_changes_nothing`.
