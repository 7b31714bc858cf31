# An invoice with thousands of legs hides another payment of it

**Found by** the model that wrote [an earlier fix](own-leg-hides-paid-invoice.md).

**How it showed.** A file scheduled 4,098 legs, and a clerk paid one more by hand, without `leg`. The file was sent again with that leg, and `--yes` paid it.

**Cause.** The legs need two check requests. The member returns a leg of the other request as the duplicate, which the command excuses as the file's own.

The invoices of a pain.001 list have a request of their own, so there one leg was enough.

**Fix.** `POST /v1/payment-checks/duplicates` returns every duplicate in pages. If a row's duplicate is a row of another request, the command reads them until it finds a payment
outside the file. Excusing no such leg would have stopped an interrupted run from resuming.

**Cost.** One more call in the API. A run uses it only in that case.

**Tests.** `known/queued_leg_hides_paid_invoice --many-legs` and `known/own_rows_hide_paid_invoice`.
