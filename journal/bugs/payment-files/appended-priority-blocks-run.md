# An edit of a long file with priorities made its new legs duplicates

**Found by** a model that tested the [submission by priority](long-file-ignores-priority.md), which caused it.

**How it showed.** A file of 6,001 rows was refused after a `high` leg was appended. So was an interrupted one after a paid row was deleted, or an unsent
row's priority was raised.

**Cause.** The existing rows had to be a prefix of the submission order, which depends on the boundaries of the requests. Each edit moves those.

**Fix.** The last existing row of the lowest priority marks the run's progress. A new row shows a changed file only if it is above that row, has no lower
priority, and is not `unknown` in the result file. Priorities are ignored if the file fits one request.

**Cost.** In a long file, an inserted leg with a lower priority than every existing row counts as an appended one.

**Test.** `known/appended_priority_blocks_run`, also with `--deleted-row` and `--raised-priority`.
