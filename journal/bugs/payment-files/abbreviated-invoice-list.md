# An invoice in an abbreviated list, or beside a word, was paid twice

**Found by** a model that tested payment files.

**Symptom.** `Inv 88/89` and `Invoices 5088/90` were paid after one of their invoices, and the invoice `INV-4711 Oulu` after `4711`.

**Cause.** A word was either one number or a list, and a doubtful one was only a number. No item could omit leading digits. An identifier beside an unknown word was compared only in its exact form.

**Fix.** A word keeps both readings. Its parts are possible invoices, which match a certain one but not each other, so `27/28` and `27/29` stay distinct. Lists and ranges expand abbreviated items.
An identifier that may be something else matches any form of an invoice at an equal amount.

**Cost.** The search index is built again once. `Invoices 5088/90` also stops invoice 5089, because it may be a range.

**Tests.** `listed_invoice_matches_at_any_amount`, `word_that_may_be_a_list_matches_its_invoices_at_any_amount` and `invoice_beside_other_words_matches_its_number`. `weekly_fee_does_not_match` has the numberings that must stay distinct.
