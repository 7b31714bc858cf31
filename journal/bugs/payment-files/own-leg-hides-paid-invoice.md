# A file's own leg hid another payment of the invoice

**Found by** a model that tested the clients.

**How it showed.** A clerk paid leg 2 by hand while leg 1 was scheduled. The file was sent again with leg 2, and `--yes` paid it.

**Cause.** A check returns one duplicate. It was the file's own leg 1, which excuses the row.

**Fix.** A third search prefers a payment that is not a row of the request. The command puts the legs of an invoice into one request.

**Cost.** One more search, only if a row's duplicate is another row. An invoice with more rows than one request holds is still split.

**Tests.** `known/queued_leg_hides_paid_invoice`, also with `--reference` and `--chunks`.
