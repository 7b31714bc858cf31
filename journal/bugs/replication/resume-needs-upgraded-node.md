# A run could not resume on a node of the previous version

**Found by** a model that tested the fixes of payment files. It was a regression of b58dbcc.

**How it showed.** During an upgrade, a file whose new row matched a submitted one failed with `unknown_route`, even with `--allow-duplicates`.

**Cause.** The command required `POST /v1/payment-checks/duplicates`.

**Fix.** On `unknown_route`, it pages through `GET /v1/payments` for the payee, and compares the fingerprints itself as before.

**Cost.** Until the node is upgraded, such a run reads all of the member's payments to that payee. That was not timed on a long history.

**Tests.** `known/own_rows_hide_paid_invoice --old-node`.
