# A seal that a restore repeated or continued omitted a saved payment

**Found by** a model that tested the ledger's restore.

**How it showed.** A payer closed alone, its seal saved a payment, and the ledger lost its disk. While the payer was offline, a quorum of reports ended the
seal without the payment, and the ledger released its amount to the payer.

**Cause.** Only a seal that was under way in a member's view needed every report. A backup that won the election kept its seals as they were. A seal that had
ended but not matured was repeated without its `accepted_outflow`, and without the backup's candidates.

**Fix.** A restore that continues the stored contract restarts its seals, with their candidates, a new generation and a new window, and they need every report.
A repeated seal needs every report while its outcome is below the restored `accepted_outflow`. It takes the candidates of a backup of the same chain.

**Cost.** A restore cannot tell a backup from the latest directory, so every restore restarts the seals that are under way. If a member is offline, they take
the closing window. As before, a payment is lost if its only holder stays away for that whole window.

**Tests.** `seal_of_a_continued_backup_gets_a_new_window_and_needs_every_report`, `quorum_ends_a_repeated_seal_only_with_the_accepted_payments`,
`backup_supplies_a_candidate_that_no_member_holds`, and the scenarios `backup_seal_ends_by_quorum` and `reseal_drops_saved_payment`.
