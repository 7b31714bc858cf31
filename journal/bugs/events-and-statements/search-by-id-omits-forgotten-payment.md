# A search by `id` and `counterparty` omitted a forgotten payment

A model that tested the ledger found it. After a lost disk and the reconciliation of an offline payee, a search that names the payee gets 503.
With an exact `id` too, it got an empty page for a saved payment.

**Cause.** A search by exact id relied on the lookup of that id, which ignores reconciled payees.

**Fix.** Only a lookup that finds the payment skips the check of the counterparty.

**Cost.** A search for an unknown id makes one more request to the leader.

**Test.** The scenario `known/search_by_id_omits_reconciled_payee`.
