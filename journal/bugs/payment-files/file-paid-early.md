# A file was paid before its date

Found by models that tested the clients and the environment.

**How it showed.** An `execution date` of `03/15/27` or `15-Mar-2027` was paid at once. So was any date beside a past `process_after`, or in a column `date`.
A misspelled `TZ` paid a pain.001 file three hours early.

**Cause.** An unreadable date counted as past, any `process_after` as a schedule, and an unknown time zone as UTC.

**Fix.** A date must be readable, and none of its readings may be later than the payment. A future date in an unknown column counts too, unless the name
shows that it is about something else. A time without an offset in an unknown zone is an error.

**Cost.** `3/5/2027` is refused until 3 May, unless another row shows the order of day and month. The test `date_is_future_only_in_all_of_its_readings` asserted the opposite, and is replaced.

**Tests.** `row_is_never_paid_before_a_reading_of_its_date`, `clients/future_date_paid_now`, `outside/unknown_time_zone_pays_early`.

A model that tested this fix had `NetDueDate` refused. Names are now split at capitals too (`known/due_date_column_refused`).

Its scenarios include `known/future_row_paid_now` and `known/scheduled_before_execution_date`.
