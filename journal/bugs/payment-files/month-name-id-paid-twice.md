# An id such as `12-Jan-2027` was paid again in another format

**Found by** a model that tested payment files.

**How it showed.** `13-JAN-2027` was paid again as `13/01/2027`.

**Cause.** The generated spellings of an original id had a month name only if they had two fields.

**Fix.** The [search of earlier payments](truncated-timestamp-id-paid-twice.md) parses each id with a month name, and compares its year, month and day.

**Cost.** No further requests. The command parses each id that the search returns.

**Test.** `known/month_name_id_paid_twice`.
