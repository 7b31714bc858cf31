# The listed invoices of a held row were not checked

**Found by** a model that read the payment run.

**Symptom.** After a restore, `--confirm-rolled-back` gave no warning for a held pain.001 transaction, although one of its invoices had been paid since.

**Cause.** A run checks each listed invoice as a copy of its row. The copy of a submitted row gets an id conflict, whose empty result counted as "no duplicate".

**Fix.** The run searches for the duplicates of such a copy.

**Tests.** The scenario `files/held_row_skips_its_listed_invoices`.
