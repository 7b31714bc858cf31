# An invoice, a unit or an instruction in another spelling was missed

**Found by** a model that tested payment files as a clerk and a treasurer.

**Symptom.** `Invoice 4711/Oulu` and `PO 9981/Invoice 4711` were paid after that invoice. The unit `ct` and the title `in k€` were read as euros. A quoted member in a title, and the note `Pay on 11 March 2027`, did not stop a run.

**Cause.** Words were divided only at spaces, a currency symbol was no word, and notes were searched only for numeric dates.

**Fix.** Punctuation divides a number from a label or an ordinary word. A symbol counts as its code. Quotes delimit a name, and notes are searched for written dates.

**Tests.** `every_form_of_an_invoice_matches_every_other`, the tables in `crates/kupari-payment-files/tests/cases`, and the scenario `files/labelled_invoice_beside_punctuation_is_paid_twice`.
