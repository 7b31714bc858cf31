# A timestamp id with rounded fractional seconds was paid again

**Found by** a model that tested the [fix of truncated timestamps](truncated-timestamp-id-paid-twice.md).

**How it showed.** An id that ended in `09:30:45.123456` was paid again with `09:30:45.123`, and one with `09:30:59.700` with `09:31`.

**Cause.** Only an id with whole seconds had a rounding margin. A fraction after a comma or before `PM` was not parsed.

**Fix.** An id's range of times follows from the resolution of its last field. Those fractions are parsed, and so is U+202F before `PM`.

**Cost.** A new id with `09:30:45.1` is a likely duplicate of one with `09:30:45.15` if their days, payees and amounts are equal, and the file lacks the latter.

**Tests.** `known/rounded_fraction_id_paid_twice` and the tests in `converted_ids.rs`.
