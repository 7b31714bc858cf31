# A seal during or after a restore of the ledger released money that was paid

**Found by** two models that tested restores and the known limits.

**How it showed.** A closing window ran out while the restored ledger rejected every checkpoint, and the seal ended with the first, stale one. In the other case
a lost block had ended a seal and saved a payment. Only the offline payer and payee knew that, and a quorum ended the repeated seal without it.

**Cause.** Blocks without a cut counted toward the window. A quorum includes an endorser of every certified header, but not a holder of every seal's outcome.

**Fix.** A block in which the seal cannot take heads and locks moves its window. A seal that was under way in the restored block needs every member's report, or
its whole window. No smaller set is safe: the payer can add a lock in the seal's last block, and any member can be its payee.

The first scenario had stopped failing when checkpoints began to omit insolvent payers, which ended the lost cut early. The window still ran whenever no
checkpoint arrived.

**Cost.** If a member is offline or abstains, such a seal takes the closing window, and its payer waits.

**Tests.** `closing_window_does_not_run_without_the_cut_or_in_skipped_blocks`, `interrupted_seal_waits_for_the_only_holder_of_its_discarded_outcome`, and the
scenarios `seal_window_runs_during_lost_cut` and `ledger_restore_discards_sealed_payment`.
