# A period's camt.053 had the times of settlements

**Found by** a model that tested statements with importers.

**Symptom.** An importer dated the export for 8 to 12 March as 5 March, and two periods without a settlement had one `Stmt/Id`. A payer's NUL and Ctrl-Z reached the payee's CSV.

**Cause.** `FrToDt` and the id came from the period's last statement.

**Fix.** `FrToDt` spans the period, and a period without a settlement has its days in its id. The CSV replaces both characters.

**Tests.** `treasury::periods`, and `foreign_text_cannot_end_a_file`.
