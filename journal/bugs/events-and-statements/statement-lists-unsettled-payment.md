# A statement listed a payment whose status was `saved`

**Found by** a model that reproduced the known issues.

**How it showed.** The ledger was unreachable. A payment in a copied statement was `saved`.

**Cause.** The status came from a view that advances only once all of its settlements are copied, 16 at a time.

**Fix.** The status and the settled balance come from the latest statement if that is later.

**Cost.** None in stored or wire formats.

**Test.** The scenario `known/statement_lists_unsettled_payment`.
