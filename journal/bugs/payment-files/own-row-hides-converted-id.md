# A file's own row hid the original of a converted id

**Found by** a model that tested the fixes of payment files. It was a regression of b58dbcc.

**How it showed.** A paid file had the ids `1/11/2026` and `2026-11-01`. Resent with the second as `11/1/2026`, it paid that row again.

**Cause.** The command looked up no original id for a row with a `duplicate_of`, and then exempted that match as a row of the file. With another leg, the bug is older than b58dbcc.

**Fix.** Every new row is looked up, and an original id replaces any other `duplicate_of`.

**Cost.** Lookups for the rows that have both a duplicate and a date as their id.

**Tests.** `known/own_row_hides_converted_id`, also with `--other-leg`.
