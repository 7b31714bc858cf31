# Titles and columns parsed dates differently

**Found by** a model that tested the fixes of the queue and of payment files.

**How it showed.** `Payroll March 2027` and `Payment batch 45010123` were refused as future dates. After `Execution date:`, a serial number, `YY/MM/DD` and the time of day were ignored,
so the file was paid early.

**Cause.** [Titles](csv-title-ignored.md) used only a part of the columns' parser, and were split at every colon. `March 2027` matches `%B %d %y`.

**Fix.** Both use `DateColumn::list_readings`. A labelled date keeps its time and zone, and an unlabelled one needs a day.

**Cost.** None known.

**Tests.** `known/title_number_read_as_date`, `known/title_execution_date_ignored` and the test in `titles.rs`.
