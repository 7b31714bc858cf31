# A pending withdrawal lost its id with the payer's disks

**Found by** the model that made a [withdrawal's id](withdrawal-id-without-a-copy.md) need a copy, by reading.

**How it showed.** In the simulator, a member lost its disks while a withdrawal was pending. A seal, a certificate or its own recovery then executed the batch. The member knew only the sum, so every payment waited for a confirmation until an operator reconciled.

**Cause.** A payee gets the ids of a pending batch, and three successors do if the payee is disconnected. The ledger gets none, and did not count as disconnected.

**Fix.** Since format version 9, the pending receipt of a withdrawal goes to the successors like that of a disconnected payee.

**Cost.** Three messages of about 1 KB for each batch with a withdrawal. Nothing waits for them.

**Tests.** `pending_withdrawal_that_a_seal_executes_keeps_its_id` and its two neighbours, which all failed before.
