# A file's priorities applied only within each request

**Found by** a model that tested the clients.

**How it showed.** In a file of 4,001 rows that exceeded the balance, 4,000 `low` rows were paid and the last, `high` row was refused.

**Cause.** Requests took the rows in file order, and each was paid before the next was sent.

**Fix.** Rows are assigned to requests by priority. Within a request they keep their order, so a short file is submitted as before. The test for a changed
file [allows for that order](appended-priority-blocks-run.md).

**Cost.** The sequence numbers of a long file with several priorities no longer follow its lines.

**Test.** `known/long_file_ignores_priority`.
