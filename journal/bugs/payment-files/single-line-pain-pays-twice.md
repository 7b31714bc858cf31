# A pain.001 file on one line paid an invoice twice

**Found by** a model that tested the clients.

**How it showed.** Two transactions with one payee and invoice were both paid with `--yes`, without a warning, if no line break separated them.

**Cause.** The check for repeated rows identified a row by its line, so it took the earlier transaction for the row itself.

**Fix.** Rows are identified by their index and id. The warning names both ids if the rows share a line.

**Cost.** None.

**Tests.** The scenario `known/single_line_pain_pays_invoice_twice`.
