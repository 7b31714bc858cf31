# Wrong answers about statements while the ledger was unreachable

**Found by** a model that reproduced the known issues.

| Symptom | Cause | Fix | Scenario |
|---|---|---|---|
| A payment in a copied statement was `saved`. | The status came from a view that advances only once all of its settlements are copied, 16 at a time. | The status and the settled balance come from the latest statement if that is later. | `statement_lists_unsettled_payment` |
| After the upgrade from 0.1.0, past statements got 404 and the lists were empty. | The migrated view has a settlement count of 0. | With a checkpoint in that view, the answer is 503 until the member has a later block. | `statements_denied_after_upgrade` |
| Past days got 503 while a later settlement was not copied. | Every daily request waited for all settlements. | A request for days before the latest copied time does not wait. | `copied_statements_need_ledger` |

**Cost.** None in stored or wire formats. The newest page and the current day still get 503 while they lack a known settlement.
