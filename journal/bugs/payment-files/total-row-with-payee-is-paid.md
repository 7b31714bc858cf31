# A total row that named its payee was paid

**Found by** a model that tested payment files.

**How it showed.** Rows of 100.00 and 200.00, followed by `Total,member-1,300.00`, paid 600.00.

**Cause.** Only an empty payee revealed a total.

**Fix.** An id that is only a total's label is an error. Refusing every id that starts with such a word would block a supplier's ids like `TOTAL-1` without an override. So any other row is a suspect only if its amount is the sum of other rows, and it has such a word or alone lacks texts. A suspect stops `--yes` like a likely duplicate.

**Cost.** The file is parsed once more.

**Tests.** `total_rows` in `regressions.toml`, and the scenario `files/total_row_with_a_payee_is_paid`.
