# New exceptions for dates paid files early

**Found by** a model that tested [the previous fix](title-date-takes-wrong-label.md).

**How it showed.** `Report,Supplier invoices` above `Payment run,D` was paid at once. So were a period `on hold pending approval`, the column `Due date / payment date`,
`Execution date` above `March 2027`, and `EUR,M. EUR`. The code `PRO4521` was refused as a date.

**Cause.** Each exception was wider than its case: a value above a date replaced its label, and a deferral counted only in some positions. `pro` is a Czech month.

**Fix.** The field above never excuses a date that the field to its left makes count. A deferral counts anywhere in the row again, except in listed phrases. The other exceptions are exact,
and a month's name in a column of unknown meaning needs a year within ten.

**Cost.** An unlisted harmless negation beside a period refuses the file.

**Tests.** `known/title_value_above_hides_date`, `known/deferred_file_paid_now` and `known/tracking_number_read_as_date`.
