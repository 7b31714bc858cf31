# A purchase order number is read as a future date

**Found by** the model that added weekday names to the date check.

**How it shows.** A row with `PO 2028-03-15` in an unknown column is refused before that day. The error names the cell, and nothing is paid.

**Cause.** `Po` is Monday in Czech and Slovak, and `strip_weekday` ignores case.

**Open.** No fix was tried. Dropping the abbreviation would pay a row dated `Po 15.03.2027` early.

**Test.** `known/order_number_read_as_date`, an expected failure.
