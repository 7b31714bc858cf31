# An invoice in a list is paid twice

**Found by** a model that tested payment files.

**How it showed.** `Invoices 5088, 5089` was paid after `Invoice 5088`, and `INV-6002` after the reference `INV-6001, INV-6002`.

**Cause.** A list recorded fingerprints without the amount, and a single labelled number one with it. Each field had its own parser of lists.

**Fix.** [One parser](../../decisions/duplicate-rule.md#one-extraction-of-invoice-numbers) reads every field, and its numbers match at any amount.

**Cost.** A labelled invoice that is paid in parts needs an override. Each node builds its search index again once.

**Tests.** `files/invoice_in_a_list_is_paid_twice`, `listed_invoice_matches_at_any_amount`.
