# A future date in an Arabic, Latvian or Kazakh format is paid at once

**Found by** a model that tested the [fix for localized dates](year-suffix-date-paid-now.md) with the medium and long formats of CLDR.

**How it showed.** A row is paid although its column `Date` has `2028. gada 15. marts`, `2028 ж. 15 наурыз`, or `15/03/2028` with U+200F before each slash.

**Cause.** In `payment_run/csv_file/dates.rs`, `list_date_readings` keeps directional marks, and has no format in the order year, day, month. The fallback `split_written_date` requires the day first.

**Still open.** No fix was attempted. The parser could remove directional marks, and the fallback could accept a year in any position.

**Test.** `known/unparsed_locale_date_paid_now` is an expected failure.
