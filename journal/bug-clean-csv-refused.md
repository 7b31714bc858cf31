# Stricter checks of dates and currencies refuse some clean files (open)

**Found by** a model that tested the fixes to payment files.

**How it showed.** Files with a past time and a zone name, a `DD-MM-YY` invoice date, a number in `Rate per day`, or a title with `in km` were
refused. Nothing was paid.

**Cause.** The checks for more spellings of a future date or another currency match too much.

**Fix.** None yet. The checks stay, because without them such spellings were paid wrongly.

**Cost.** None.

**Tests.** The expected failure `known/clean_csv_refused`.
