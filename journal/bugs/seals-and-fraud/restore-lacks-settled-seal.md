# Nothing settled after a restore that lacked a settled seal

**Found by** a model that tested the ledger's restore.

**How it showed.** No member had seen a settled seal, and all settlement stopped for good in two cases: the seal had paid a closed member, or the same backup
was restored twice with no checkpoint in between.

**Cause.** The closed payee's release included the seal's payment, so its head was insolvent until the seal ended, and the seal waited for that head. In the
second case the backup's heads were compared with the view's `accepted_index`, which is 0 while the cut is lost.

**Fix.** The ledger and the watcher take an outflow up to the matured one as solvent. No challenge window starts until the cut has every matured inflow, so
only solvent cuts mature. A backup whose last block is in the restored chain keeps its heads, whatever `accepted_index` is.

**Tests.** `settled_head_of_a_closed_payee_is_accepted_before_the_seal_that_funds_it`, `second_restore_keeps_the_heads_of_the_same_backup`, and the scenarios
`restore_blocked_by_closed_payee` and `second_restore_drops_backup_heads`.
