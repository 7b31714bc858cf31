# An id that lost its seconds or its time of day was paid again

**Found by** a model that tested the [fix of timestamp ids](timestamp-id-paid-twice.md).

**How it showed.** `1/18/2027 9:30:45` was paid again as `1/18/2027 9:30`, and as `1/18/2027`.

**Cause.** The command looked up each possible original id, and tried the 60 seconds in six formats only. All formats would take thousands of lookups
for a minute, and millions for a day.

**Fix.** An id stands for a range of times. The command searches the outgoing payments to the row's payee for one with its amount and an id in that range.
Original ids without a time are still looked up.

**Cost.** A file with a new id that may be a date or its serial number reads all payments to that payee once. With 200,000 of them, a dry run took 1.1 s instead of 0.02 s.
A new payment with the id `2027-01-18` is a likely duplicate of `2027-01-18 09:30` if their payees and amounts are equal, and the file lacks the latter.

**Tests.** `known/truncated_timestamp_id_paid_twice`, also with `--date-only`, and the tests in `converted_ids.rs`.
