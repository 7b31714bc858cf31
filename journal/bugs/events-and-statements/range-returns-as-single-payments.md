# After a rollback, a missing range returns as single payments (open)

**Found by** a model that tested deposits after a rollback, and suspected the same of ranges. Another reproduced it on real processes.

**Symptom.** A feed reported `payment.missing_range:member-1:1-3` with 111. After a restore from an earlier backup it had three `payment.received` events, with 1, 10 and 100.
A client that only skips known ids credits 222. The [documented counting](../../../internals/recovery.md#the-feed-after-a-rollback) credits 111.

**Cause.** Only the payee's lost history said which payments it had reported as a sum. The payer was back, so their receipts arrived in time.

**Why it is open.** Other members would have to store each range before the feed shows it, which is a new protocol and was not built. Clients would still have to count,
because single payments [return as a range](account-events-divided-differently.md) if both parties lose them.

**Test.** The expected failure `missing_range_keeps_its_event_id_after_a_rollback`.
