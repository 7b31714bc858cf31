# An id that is a time is paid twice after a spreadsheet reformats it

**Found by** a model that tested the fixes of payment files.

**How it showed.** If a file's ids are dates with a time of day, and a spreadsheet reformats them, the resent file pays again.

**Cause.** By reading: `converted_ids.rs` strips only midnight, and lists no original id with a time.

**Fix.** The id is split into its date and time, and each spelling of one is combined with each of the other. If it has no seconds, as in Excel's default format, all
60 are tried. A serial number may have a fraction. `30:45.1`, which is all that Excel keeps of a time with milliseconds, is refused.

**Cost.** Hundreds of lookups for each such id. A dry run of 2,000 took 1.8 s with seconds and 13 s without, instead of 0.1 s.

**Replaced.** These lookups missed other formats, and ids without any time. [A search](truncated-timestamp-id-paid-twice.md) finds both.

**Tests.** `known/timestamp_id_paid_twice` and the tests in `converted_ids.rs`.
