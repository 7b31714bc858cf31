# After a loss of all disks, a payee denied payments that it had received

**Found by** a model that checked a record of clients' requests.

**How it showed.** While the payer was down, a search answered 200 without a settled payment. After `payment.missing_range`, the export of its receipt got the permanent 404, and later 200.

**Cause.** A search checked only for forgotten outgoing payments. The export waited only until the sum was credited.

**Fix.** From format version 9 on, a search that may match an incoming payment gets 503 while the feed has yet to report one from before the rollback. Later payments do not count, or else any payer could block searches by withholding a receipt.
The export gets 503 for every sequence number of the range whose details the member still asks for.

**Cost.** A search has one more call to the leader. After a rollback it waits for up to 60 s for an absent payer, unless it names another counterparty or the outgoing direction. After that, the event and the statement show the sum, and a search has no row for it.

**Tests.** `record/search_omits_forgotten_incoming_payment`, `record/receipt_of_credited_payment_is_denied`.
