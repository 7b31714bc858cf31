# A withdrawal's id had no copy

**Found by** a model that read the recovery against the promises.

**How it showed.** A member that lost its disks forgot the id of every saved withdrawal. All of its payments then needed a confirmation until an operator reconciled.

**Cause.** The rule for a [second copy](../../decisions/second-copy-before-saved.md) skipped rows that pay the ledger, and a recovery gave them up at once.

**Fix.** The ledger counts as a payee that is always offline. Three other members store a withdrawal's receipt before it is `saved`, and a recovery waits for their answers.

**Cost.** A withdrawal is `saved` one round trip and one sync of a holder later, as are the payments of its batch. It uses about 1 KB of the quota for copies, and can wait while that is used up. Withdrawals from before format version 9 still have no copy.

**Tests.** `id_of_a_withdrawal_survives_a_disk_loss`. The simulator's check of reported ids now covers withdrawals.
Tests that used a withdrawal to get a forgotten id now set `receipt_backup_count = 0`, and check the same as before.
