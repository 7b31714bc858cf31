# Stricter checks of dates and currencies refuse some clean files

**Found by** a model that tested the fixes to payment files.

**How it showed.** Files with a past time and a zone name, a `DD-MM-YY` invoice date, a number in `Rate per day`, or a title with `in km` were
refused. Nothing was paid.

**Cause.** The checks for more spellings of a future date or another currency match too much.

**Fix.** A trailing offset, IANA name or common abbreviation sets the zone. `YY-MM-DD` counts only as the nearest reading, except in a column of
payment dates. A rate per day is no date. `km`, `MT` and `ft` are units after a word such as `distances`.

**Cost.** `28-03-26` in an unknown column is read as 2026 during early 2027.

**Tests.** `known/clean_csv_refused`, `row_is_never_paid_before_a_reading_of_its_date`.
