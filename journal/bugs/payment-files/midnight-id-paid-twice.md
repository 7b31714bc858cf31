# An id that a spreadsheet rounds to midnight is paid again

**Found by** a model that tested the [search for ids with rounded fractions](rounded-fraction-id-paid-twice.md).

**How it showed.** `2027-01-18 23:59:59.700` is paid again as `19/01/2027 00:00:00`. The same rounding at 23:00 is detected.

**Cause.** `list_time_ranges` in `payment_run/converted_ids.rs` computes the start of the range with `saturating_sub`, which omits the last half second of the previous day.

**Still open.** No fix was attempted. An id at midnight needs a second range, on the day before each reading of its date.

**Test.** `known/midnight_id_paid_twice` is an expected failure.
