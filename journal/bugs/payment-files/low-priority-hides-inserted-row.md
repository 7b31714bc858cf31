# A `low` row hides an inserted row in a long file

**Found by** a model that tested the [fix for edited files with priorities](appended-priority-blocks-run.md). It is a regression of 31d58dd.

**How it showed.** A paid file of 4,101 rows starts with a `low` row. Another leg of a paid invoice is inserted as its sixth row, and `--yes` pays it. If the first row is `normal`, the run stops.

**Cause.** `list_skipped_rows` in `payment_run/submit.rs` examined only the rows above the last existing row of the lowest priority.

**Fix.** A new row counts as skipped if any existing row of its own or a lower priority follows it.

**Test.** `known/low_priority_hides_inserted_row`.
