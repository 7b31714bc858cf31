# A payer filled its payee's history with remittances that nobody verified

**Found by** a model that tested as a dishonest member.

**How it showed.** In 25 s the history of each of the payee's nodes grew by over 300 MB. The payer paid nothing, and kept its bond.

**Cause.** A merge appended the stored remittances of every lock to the history, in case its certificate turned up later. It checked neither them, nor whether the merged head could be above the lock.
The payer had a large batch locked, and then certified a skip at its index.

**Fix.** A merge keeps remittances only if they match the lock, and the merged total has paid the locks up to that one. So they cost their payer as much as those of a saved batch.
Remittances that never prove genuine were also free to send again, each time with a log write or the hashing of a row. A node now drops a payer's remittances on arrival while those exceed 128 MiB, a charge that halves each minute.

Large remittances are still stored with their lock without a check, within 24 MiB for all payers. Valid ones are as cheap for their payer, and the check would let it make the leader hash for nothing.

**Cost.** A payee that skips the batches of about 600,000 payments from one payer within a minute must fetch the next remittances from it.

**Tests.** `peers/unverified_remittances_fill_history`, `merge_keeps_only_the_valid_remittances_of_a_lock_that_it_has_paid`, `replacing_remittances_writes_a_bounded_amount_to_the_log`.
