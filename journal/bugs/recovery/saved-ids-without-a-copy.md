# A payer lost the ids of payments that it had reported as saved

**Found by** the fault test, and by models that checked clients' records under random faults.

**How it showed.** A payer lost its disks. The money of some saved payments arrived without ids or texts, and their retries were refused as `possible_duplicate`. It took one of these:

- the link to the payee was dead, and the payer had not noticed;
- the payee closed the link before it had read the texts;
- the payee was offline for more than 512 KiB of receipts.

**Cause.** Nothing acknowledged a remittance or a backed-up receipt, and the backup evicted its oldest items.

**Fix.** In version 9, a certified batch enters the payer's history only once each payee has acknowledged its receipt, or three other members store it.
[The decision](../../decisions/second-copy-before-saved.md) has the options and the cost.

**Tests.** `scenarios::receipt_copies` and `payer_keeps_the_ids_that_no_other_member_received` in the simulator, and `core/full_backup_loses_all_ids`.
Every random run of the simulator checks that no lost range has a payment that a client saw as saved. `kupari fault-test` no longer waits for the feeds before it wipes a member.
