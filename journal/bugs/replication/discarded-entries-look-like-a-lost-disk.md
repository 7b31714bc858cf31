# A pair reported a rollback after its claimant had discarded uncommitted entries

**Found by** the simulator, in one of 1,500 seeds.

**Symptom.** A pair's leader proposed a takeover at index 31, and did not finish it. The next recovery was a rollback, although that node had kept its disk.

**Cause.** A former leader discards its uncommitted entries when its sibling may have others. Its log then ended at index 11, below its own record, which is what an old disk looks like.
The first guess was that it had proposed an unsynced position.

**Fix.** A former leader's takeover names the last entry that it never discards. No later entry of its term is committed.

**Tests.** `claimant_that_has_discarded_its_uncommitted_entries_reports_no_rollback` truncates the disk itself. The seed was from another build, and was not replayed with the fix.
