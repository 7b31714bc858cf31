# A node that had missed a block exported an invalid receipt, or rejected a valid one

**Found by** a model that checked a record of clients' requests.

**How it showed.** After an admission, a follower without the ledger exported receipts that `kupari receipt verify` refused. A payee that had missed a handover answered the import of a genuine receipt with a permanent error.

**Cause.** The log record of new accounts yields a roster without a signature, and the export used it. Version 9 usually hid that, because the leader sends its siblings the signed one. The import ignored the roster in the receipt.

**Fix.** An export uses the node's latest signed roster, and gets 503 if that lacks the receipt's epoch or accounts. Siblings pass on every later roster. An import is verified with the receipt's own roster, so a forgery still gets 400. A genuine receipt gets 503 until the leader knows its epoch.

**Tests.** `record/ready_node_exports_invalid_receipt` had stopped showing the bug. It was rewritten, and `--version-8` fails without the fix. `record/valid_receipt_rejected_after_handover`.

A former member's export with `settled=true` got 503 for good, because the ledger refuses its key. It now gets 404, as `membership/returned_bond_breaks_statement_equation` checks.
