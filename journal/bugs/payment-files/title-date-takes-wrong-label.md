# A title's date was excused by words that were not its own

**Found by** a model that tested the fixes of the queue, of payment files and of cancellations.

**How it showed.** Files were paid early with `Execution date,Prepared by` above a row of values, with `Payment run 02/27 - 25.02.2027`, with `25. Januar 2029`
and with `Scheduled for 01/02/2027`. Others were refused for `From date: A,To date: B`, for a period with times of day, or for `Frozen Foods Ltd` in the row of a period.

**Cause.** A title was one stream of words, so any nearby word or number could excuse a date or cancel an excuse. Two defaults were also unsafe: an unknown label
selected the earliest reading, and an unknown month name meant no date.

**Fix.** One rule: every reading of every date counts, unless its own label, to its left or above it, excuses it, or it ends a period that starts in the same notation.
Month names come from glibc's locale data (`pure-rust-locales`). Refusing every future date in a title would be simpler, but refuses each report of the current month.

**Cost.** One dependency. An ambiguous date such as `Acme Ltd 09/01/2027` is now refused until its later reading; only a label that names the file, with a reading in
the last three days, excuses it. `Fällig am 31. Januar 2027` is now refused before that day, as its numeric form was. Month names outside the 35 locales are still not recognized.

**Tests.** `known/title_label_row_hides_date`, `known/title_run_label_read_as_period`, `known/localized_date_paid_now`, `known/clean_report_header_refused` and the test in `titles.rs`.
