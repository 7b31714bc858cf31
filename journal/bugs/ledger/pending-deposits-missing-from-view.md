# A view did not list pending deposits

**Found by** a model that read the ledger's restore.

**How it showed.** Another restore dropped a discarded fork's pending deposit unless its backup had it. `kupari settle --config` refused a payment that spent one.

**Cause.** Only the ledger's state had pending deposits. Running nodes guessed them and took turns with a checkpoint that might be rejected. The command did not guess.

**Fix.** The view lists them. A restore takes them from it, and `find_unsettleable_payers` counts them for nodes and commands alike. The guessed checkpoint is gone.

**Cost.** 51 bytes in the view for each pending deposit.

**Tests.** `second_restore_keeps_a_pending_deposit_without_a_backup`, and the scenario `known/restore_discards_redeposited_withdrawal --settle-config`.
