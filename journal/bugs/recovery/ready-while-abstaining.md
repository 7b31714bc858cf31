# A member was ready while it abstained, and its count never reached 0

**Found by** a model that tested the known limits.

**Symptom.** An operator restored one of four members, waited for `/readyz`, and restored the next. Nobody could pay. The runbook's other signal, `abstained_payer_count`, stayed above 0 for as long as any payer was offline.

**Cause.** Readiness ignored the abstention, and the count included payers that cannot end it.

**Fix.** The count has only connected payers. The `payments` check waits for them, except for up to f that are ten gossip intervals late, so that ignoring the request keeps no member unready.

**Cost.** A restored member is ready about two blocks later, and not during a ledger outage. `scope=node`, which load balancers use, is unchanged.

**Tests.** `status_waits_for_neither_offline_nor_overdue_payers`, and the scenarios `ready_while_abstaining` and `abstention_never_ends`.
