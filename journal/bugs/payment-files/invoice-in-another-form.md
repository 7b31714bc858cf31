# An invoice in another form is paid twice

**Found by** a model that tested payment files, and one that tested the console.

**How it showed.** `Invoice 5509` was paid after `Invoice 5509, 12 pallets` or `Your invoice 5509`, `47112.00` after `47112`, and `No.4711` or `INV-4711 (reminder)` after `INV-4711`. `57115,00` was wrongly stopped after `57114,00`.

**Cause.** A label counted only at the start and before a space, every following number was joined to the invoice, and only `.0` was removed, from one field.

**Fix.** [One parser](../../decisions/duplicate-rule.md#one-extraction-of-invoice-numbers) finds labels anywhere, and ends a number at a separator, a date or an amount. Every identifier loses a zero fraction.

**Cost.** None besides that of the parser.

**Tests.** `files/invoice_in_another_form_is_paid_twice`, `every_form_of_an_invoice_matches_every_other`, and the console's `duplicates.test.js`.
