# An id such as `Jan 2027` is paid again after a spreadsheet reformats it

**Found by** a model that tested the [search for ids with month names](month-name-id-paid-twice.md).

**How it showed.** `Jan 2027` is paid again as `01/01/2027`, and `March 15` as `15/03/2027`. `Jan 27` and `Mar 15` are detected.

**Cause.** In `payment_run/converted_ids.rs`, `parse_named_date` requires three fields. `list_original_ids` generates no full month name, and no abbreviation with a four-digit year.

**Still open.** No fix was attempted. The search could also match an earlier id that has a month name and one number.

**Test.** `known/partial_date_id_paid_twice` is an expected failure.
