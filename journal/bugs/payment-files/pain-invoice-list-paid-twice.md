# A pain.001 transaction with several invoices had no duplicate check

**Found by** a model that tested the clients.

**How it showed.** Another transaction paid one of its invoices again under a new `EndToEndId`, without a warning.

**Cause.** The numbers went into the memo, which no check read.

**Fix.** The command checks each listed invoice, within the file and with the member. The member indexes the numbers in the memo of an outgoing payment
without an invoice, and matches them with an explicit invoice only. The submitted fields are unchanged, so earlier files still repeat.

**Cost.** The search index is rebuilt once. A memo such as `Trucks 12 14` makes that payee's invoice 12 a likely duplicate. Invoices that exceed the memo are not recognized later.

**Tests.** `known/pain_invoice_list_paid_twice`.
