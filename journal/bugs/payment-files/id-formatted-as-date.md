# An id that a spreadsheet had turned into a date was accepted

**Found by** a model that tested payment files.

**How it showed.** A spreadsheet saves `2027-01` as `Jan-27` and `1-2` as `2-Jan`. Those were valid new ids, so a file that was saved and sent again could pay twice.

**Cause.** Only formatted numbers were refused.

**Fix.** These two forms are refused too.

**Cost.** An intended id of that form needs another spelling. A result like `12/01/2027` is still accepted, because invoice numbers have that form; a [later fix](id-formatted-as-date-paid-twice.md) reports it as a likely duplicate.

**Tests.** `every_invalid_row_is_reported_with_its_line`.
