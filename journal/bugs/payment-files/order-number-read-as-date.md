# A purchase order number is read as a future date

**Found by** the model that added weekday names to the date check.

**How it showed.** A row with `PO 2028-03-15` in an unknown column is refused before that day. The error names the cell, and nothing is paid.

**Cause.** `Po` is Monday in Czech and Slovak, and `strip_weekday` ignores case.

**Fix.** Upper-case `PO` and `SO` start an identifier if the number has no dots and the column is not named like a date. Dropping the abbreviation would pay a row
dated `Po 15.03.2027` early. Comparing it with the date's weekday would refuse one order number in seven.

**Limit.** `PO 15.03.2027` and `WO 2027-03-17` (a Dutch Wednesday) stay ambiguous, and are refused.

**Tests.** `known/order_number_read_as_date` and the tests in `constraints.rs`.
