# A date with a short weekday or without diacritics was ignored

**Found by** a model that tested earlier fixes.

**How it showed.** Rows with a future `Mo 15.03.2029`, `15 fevrier 2029` or `15 Agustus 2029` in the column `Datum` were paid at once.

**Cause.** Only English abbreviations of weekdays, and the exact month names of 35 locales, were known.

**Fix.** A cell without a reading is read again without its weekday. Month names of four or more letters match without diacritics, and 20 more locales add their full names.

The full names of 56 further locales, which may have several words, count only between a day and a year. In a column named like `Datum`, any other name counts as
31 December. The first attempt, 1 January, ignored a date of the current year. Taking any word for a month in any column would refuse `15 pallets 2028`.

**Cost.** [Some identifiers](order-number-read-as-date.md) count as dates, and so do `to 31.03.2027` (a Finnish weekday) and `Marco 2027` (a Portuguese month).
A past date of the current year with an unknown month is refused in a column named like `Datum`.

**Still open.** A date in none of these languages is ignored if its column is not named like a date. `known/unknown_month_paid_now` is an expected failure.

**Tests.** `known/date_spelling_paid_now`, also with `--other-language`, and the tests in `dates.rs` and `constraints.rs`.
