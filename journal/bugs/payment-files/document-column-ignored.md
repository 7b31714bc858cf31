# A column with the only invoice numbers was ignored

**Found by** a model that tested payment files.

**Symptom.** `Document No` and `Invoice details` were ignored, so the payee got no number and no duplicate was found.

**Cause.** A name that a draft proposes as the id counted as harmless. Cells were searched for invoices only in a few English columns, and only if the file had no reference column.

**Fix.** The rows decide. A column needs the user's decision if a row has no invoice, and its cell has a number that the row's fields lack: in a column named like a document, after a word for an invoice, or alone in a description.

**Cost.** A file whose only numbers are internal voucher numbers needs a profile once.

**Tests.** `column_with_an_identifier_or_another_payee_is_never_dropped`, and the table `identifier_beside_other_texts`.
