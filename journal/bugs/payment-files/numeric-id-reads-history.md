# The check of an id such as `46300` reads all payments to its payee

**Found by** a model that tested the [search for timestamp ids](truncated-timestamp-id-paid-twice.md), which caused it.

**How it showed.** A dry run of one row took 5.3 s instead of 0.4 s with 1,000,000 earlier payments to the payee.

**Cause.** The id may be a date's serial number. The search for its original has no filter by amount, so the command reads every page.

**Still open.** A fix needs a new API filter and an index on the node, and there was no time to test those. Skipping the search for such ids
was rejected, because a timestamp id that a spreadsheet has saved as a serial number would be paid twice.

**Test.** `known/numeric_id_reads_history` is an expected failure.
