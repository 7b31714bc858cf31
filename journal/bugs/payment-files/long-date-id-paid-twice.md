# An id is paid again after a spreadsheet saves it in a long date format

**Found by** a model that tested the [search for ids with month names](month-name-id-paid-twice.md).

**How it showed.** `2027-07-05` is paid again as `Monday, July 5, 2027`. So are ids that become `7 de julio de 2027`, `2027年7月9日` or `10.7.2027 г.`.

**Cause.** `parse_fields` in `payment_run/converted_ids.rs` rejects every word that is not a month name, so the new id is not parsed as a date.

**Still open.** No fix was attempted. It could fall back to `list_date_readings`, which parses the cells of date columns.

**Test.** `known/long_date_id_paid_twice` is an expected failure.
