# A duplicate is paid if its original is in the same file

**Found by** a model that tested payment files.

**How it showed.** `Invoice 7001 (reminder)` was stopped in a file of its own, and paid when it was appended to the file with `Invoice 7001`. A check answered `{}` for two new rows with one invoice.

**Cause.** Labelled invoices and equal legs were compared only with the history, from which a file's own rows are excluded.

**Fix.** Both apply within a file, symmetrically, so an interrupted run still resumes. A check names the other new row in `duplicate_of_row`.

**Cost.** Two rows with one shipment, leg and amount need an override even if their invoices differ.

**Tests.** `files/duplicate_in_the_same_file_is_paid`, `check_names_a_new_row_that_another_repeats`.
