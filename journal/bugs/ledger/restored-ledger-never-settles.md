# A restored ledger stopped settling, releasing or issuing statements

**Found by** a model that tested the ledger.

| How it showed | Cause | Fix |
|---|---|---|
| After a closing without a quorum, every checkpoint was rejected | The first one had to cover a seal's header that only the ledger had | The backup's heads are merged with it. Without them, the repeated seal executes the members' locks again and uses up the lost sequence numbers. Nothing matures until the cut has every matured amount |
| A closed account's inflow waited for the closing window | A member that once rolled back abstains on a closed chain for good | It reports if its head is from the seal that closed the account, or a later one. A closed account therefore keeps its `closing_height` |
| Before the first payment, deposits got no statement | Nodes submitted a checkpoint only for payments | They submit one whenever the cut is lost |

**Cost.** While a settled header is missing, all settlement waits for the repeated seal: three blocks with a quorum, otherwise the closing window.

**Not covered.** If a settled seal executed a batch that no member, node or backup has any more, nothing settles. A view has no totals per payee to rebuild it from.

**Tests.** `tests/rules/restore.rs`, and the scenarios `restore_after_lone_closing`, `reseal_blocked_by_old_rollback` and `restore_before_first_payment`.

**Expected failures.** `seals/lost_sealed_batch_stops_settlement` shows the batch that nobody has. With `--timeout 60`, nothing settled in ten closing windows.
