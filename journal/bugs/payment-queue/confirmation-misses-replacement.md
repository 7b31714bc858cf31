# Confirming a held payment paid its invoice twice

**Found by** a model that tested the clients.

**How it showed.** A restore held a payment of INV-88, and somebody paid it again with `--id INV-88`. The console's review of the held payment did
not show the replacement.

**Cause.** The console searched only invoices and references. The node's check also takes an id for an invoice number if the amounts are equal.

**Fix.** The console also compares the ids of both payments, if the amounts are equal.

**Cost.** Up to six searches for each review, instead of two.

**Tests.** `console/test/confirmation.test.js`.
