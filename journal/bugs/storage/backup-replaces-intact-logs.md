# An old backup replaced intact logs

**Found by** two models, which tested the known limits and the operator's procedures.

**Symptom.** One node was restored, and an accepted payment that its siblings had on intact disks became 404.

**Cause.** There were two. A backup of an abandoned history had the highest ballot, from a clock that had been ahead, and won a trio's recovery. And a trio never updates the
register that it used as a pair, so the record of that time still let a backup of that time lead alone.

**Fix.** A restored log does not win a trio's recovery if the intact logs intersect every write quorum, and never leads a pair without its sibling's vote. Making the trio supersede the
record was rejected: it misses the records that exist already.

**Cost.** A restored sole writer waits until its sibling runs or is declared lost. If only one log of a trio is intact, a backup with a higher ballot still wins, as a reported rollback.
Compacted logs cannot show whether that backup is from an abandoned history or is newer than a stale node: an intact node that voted in a
recovery, and crashed before its first write, has the same lower ballot. Preferring the intact log would lose the backup's payments there. So both queues are kept. An intact node that votes for a restored log of a higher ballot first copies its own to `discarded-log/`, and [requeues](../recovery/discarded-log-loses-queue.md) its payments, which need a confirmation as after any rollback. `known/abandoned_backup_outranks_intact_logs --one-intact` shows that.

**Tests.** `backup_with_a_higher_ballot_does_not_replace_two_intact_logs`, `restored_log_that_an_obsolete_record_names_waits_for_its_sibling`, and the scenarios
`abandoned_backup_outranks_intact_logs` and `stale_register_erases_intact_sibling`.
