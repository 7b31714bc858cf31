# An id that became a serial number or gained a time was paid twice

**Found by** the model that wrote [an earlier fix](id-formatted-as-date-paid-twice.md).

**How it showed.** `2027-01-11` was paid again as `46398`, and `2027-01-12` as `2027-01-12 00:00:00`.

**Cause.** Neither form was read as a date.

**Fix.** Both are reduced to their date before the search for the original id.

**Cost.** Dozens of lookups for each of at most 1,827 numeric ids of a file: a number counts as a date only within two years of the current one.

**Tests.** `known/id_as_serial_number_paid_twice`.
