# An order number decided how a column's dates were read

**Found by** a model that tested the fixes of payment files.

**How it showed.** With `PO 12/28/26` in its column, a row dated `01/03/27` was paid in January.

**Cause.** `PO` was taken for a weekday, and every date of a column restricts the column's formats.

**Fix.** A cell with a weekday's abbreviation restricts only the formats of other such cells.

**Cost.** A column that mixes dates with and without weekdays is refused as ambiguous more often.

**Test.** `known/identifier_sets_date_order`.
