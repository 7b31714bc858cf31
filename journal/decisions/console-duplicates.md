# Keeping a clerk from paying twice

The console advised using the invoice number as the payment's id. Clerks who did not follow that paid twice. Those who did were blocked by a refused
attempt or by another supplier's equal number, and still paid twice after retyping the number differently.

| Option | Result |
|---|---|
| The node refuses a repeated invoice | Breaks clients that pay an invoice in parts, and puts a search on the payment path |
| A search before the review | Misses a payment that is made during the review, or at the same moment |
| An id derived from payee and invoice | Exact under concurrency, but blind to payments from files and the API |
| Both, with the search repeated after the review | Chosen |

A taken id gets the first free suffix, so two clerks who both override the same warning still choose the same id.

The browser test found a hole in the first version. If the typed id was the only record of the invoice, `INV-7/2` no longer matched a retyped `inv 7`. A
suffixed payment now carries the typed id as its invoice.

A double click on Review could land on Pay, and one on Pay could land on New payment. Moving the buttons fixes only some window sizes. Instead, new buttons
ignore the pointer for 700 ms, and Pay ignores any click that the browser counts as a second one. The keyboard needs no delay, because the focus starts on Close.
