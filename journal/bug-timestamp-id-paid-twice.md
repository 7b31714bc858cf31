# An id that is a time is paid twice after a spreadsheet reformats it

**Found by** a model that tested the fixes of payment files.

**How it shows.** If a file's ids are dates with a time of day, and a spreadsheet reformats them, the resent file pays again.

**Cause.** By reading: `converted_ids.rs` strips only midnight, and lists no original id with a time.

**Open.** No fix was tried.

**Test.** `known/timestamp_id_paid_twice`, an expected failure.
