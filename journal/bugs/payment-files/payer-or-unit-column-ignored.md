# Columns with another payer or unit were ignored

**Found by** a model that read the checks of payment files.

**How it showed.** Rows were paid although `Sender` or `metadata.paid_by` named another member, or `unit` or `metadata.payment_currency` had `US dollars` or `cents`.

**Cause.** Those names were unknown, and a metadata key was checked only if it was exactly a checked column's name.

**Fix.** Columns and metadata keys share one test for a payer's name. A unit column is checked for scales and for currencies that are no unit of a quantity,
so `KGS`, `ks` and `USD/t` pass. `Sender` and `Debit account` may name the payee. `metadata.invoice_currency` stays free text.

**Cost.** A column `Sender` that names a third member as the consignor must be renamed.

**Test.** `known/payer_or_unit_column_ignored`.
