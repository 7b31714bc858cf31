# Invoice and reference columns were dropped without a message

**Found by** a model that tested payment files.

**How it showed.** With a column `Invoice Nr` or `Viitenumero`, the payee got no number, and two rows with one invoice were both paid.

**Cause.** Such names counted as harmless, and were proposed as fields only while a required column was missing.

**Fix.** A filled column whose name is a word for an invoice, reference or shipment with qualifiers needs a decision, and the draft proposes its field. So does a description that mentions an invoice, if the file has no other. More names of a payee are compared with the row's. Every run names its ignored columns.

**Cost.** Such a layout needs a profile once. A half-paid file resumes only with `ignore` for that column.

**Tests.** `column_with_an_identifier_or_another_payee_is_never_dropped`, and the scenario `files/invoice_column_is_silently_dropped`.
