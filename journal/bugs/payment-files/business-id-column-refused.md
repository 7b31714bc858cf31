# A column with a Finnish business id stopped a run

**Found by** a model that tried ordinary files after the rule for document columns had changed.

**How it showed.** A file with the column `Y-tunnus` was refused, with a proposal to read it as the invoice. 0.8.0 accepted it.

**Cause.** A name that contains `tunnus` may be a document number.

**Fix.** `Y-tunnus` counts as an attribute of the payee, like a VAT number.

**Test.** `files/business_id_column_stops_run`.
