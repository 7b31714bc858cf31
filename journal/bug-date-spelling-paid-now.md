# A date with a short weekday or without diacritics was ignored

**Found by** a model that tested earlier fixes.

**How it showed.** Rows with a future `Mo 15.03.2029`, `15 fevrier 2029` or `15 Agustus 2029` in the column `Datum` were paid at once.

**Cause.** Only English abbreviations of weekdays, and the exact month names of 35 locales, were known.

**Fix.** A cell without a reading is read again without its weekday. Month names of four or more letters match without diacritics, and 20 more locales add their full names.

**Cost.** An identifier such as `PO 2027-03-15` now counts as a date, because `po` is Monday in Czech.

**Still open.** Other languages, and month names of several words. Taking any word for a month would refuse `15 pallets 2028`.

**Tests.** `known/date_spelling_paid_now`, which is an expected failure with `--other-language`, and the tests in `dates.rs` and `constraints.rs`.
