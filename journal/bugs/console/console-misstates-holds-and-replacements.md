# The console misstated holds, and missed the replacement of a held payment

**Found by** a model that worked as a clerk.

| Symptom | Cause | Fix |
|---|---|---|
| After a restore, "Confirm payment" paid invoice 4711 without a warning, although `Invoice 4711` was paid | The console had its own search instead of the node's rule | It also lists the node's duplicates of the payment, and of each of its `listed_invoices` |
| An open dialog said that an approval only reserves the funds, after the hold was released | It was redrawn only for a new `status` or `waiting_on` | A release or a suspension redraws it too, and the text says that a release may come at any moment |
| A scheduled or unfunded hold "is paid when its time comes" | Only a hold that waits for an approval was described | Every queued hold is |

**Tests.** `confirmation.test.js`, and "a hold's dialog says whether it still needs a release" in `controls.test.js`.
