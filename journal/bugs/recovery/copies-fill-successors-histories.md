# One member could add 4 GiB a day to eight histories

**Found by** the model that built the [second copy](../../decisions/second-copy-before-saved.md), by reading.

**Cause.** Each of a payer's eight successors accepted twice its whole quota, so that any three of them could take all of its copies.

**Fix.** All members share that capacity equally: nine times the payer's quota in total, or 62 MiB each with 300 members. A holder whose share is used up says so, and the payer continues with the next member after one round trip instead of a timeout.
The payer's own quota of 2 GiB is unchanged. If it makes all payments at the peak load, an hour of 20 offline firms takes 1.4 GiB of it.

A busy payer's copies now go beyond its successors without any fault. So a payer that has lost its disks waits while three of any eight consecutive members are silent, and not only three successors.

A quota that grows with the payer's certified payments was rejected. A dishonest member pays an accomplice that stays offline, and looks like an honest one.
Refusing only the copies of a payer without payments would pass `member_without_payments_stores_no_copies_at_others`, but one payment of one cent defeats it, and a sole writer's queued payments have no batch at all.
A holder cannot tell such copies from real ones, so it can only bound them.

**Cost.** A recovery that would give up an id waits more often, until those members return or an operator reconciles. Small networks gain little: the share is 2 GiB with ten members. Deleting copies needs a store outside the history, which was not built.

**Tests.** `copies_beyond_a_holders_quota_go_to_later_members_and_a_recovery_waits_for_those`, `holders_of_300_accept_62_mib_each_and_an_hour_of_20_offline_firms_together`.
