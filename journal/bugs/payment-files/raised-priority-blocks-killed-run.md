# A raised priority blocks the resumption of a killed run (open)

**Found by** a model that tested the [fix for inserted rows](low-priority-hides-inserted-row.md). It is a regression of that fix, which stays because its bug was a wrong payment.

**How it showed.** SIGINT ends a run of 6,000 legs after its first request, and an unsent row is then changed to `high`. The repeat reports every unsent leg as a likely duplicate.

**Cause.** `list_skipped_rows` takes the row for an inserted one, because a paid `high` row follows it. A killed run leaves no result file that shows it as `unknown`.

**Still open.** No fix was attempted. The result file could be written before the first request.

**Test.** `known/raised_priority_blocks_killed_run` is an expected failure.
