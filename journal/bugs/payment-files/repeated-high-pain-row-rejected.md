# A paid pain.001 row was reported as rejected

**Found by** a model that tested the clients.

**How it showed.** A `HIGH` row that data version 4 paid with `--process-after` conflicted in its metadata when the run was repeated.

**Cause.** `requested_execution_time` was dropped only from rows with the command's priority.

**Fix.** It is dropped whenever the earlier payment lacks it.

**Cost.** None.

**Tests.** `known/repeated_high_pain_row_rejected`.
