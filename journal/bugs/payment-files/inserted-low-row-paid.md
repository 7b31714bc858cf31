# An inserted `low` leg counts as appended (open)

**Found by** a model that tested the [fix for inserted rows](low-priority-hides-inserted-row.md).

**How it showed.** A `low` row with a new leg of a paid invoice is inserted into a paid file of 4,101 `normal` rows. `--yes` pays it, but stops if it is `normal`.

**Cause.** A long file is submitted by priority, so the row looks like an unsent one of an interrupted run.

**Still open.** No fix was attempted. Only a result file can distinguish the two.

**Test.** `known/inserted_low_row_paid` is an expected failure.
