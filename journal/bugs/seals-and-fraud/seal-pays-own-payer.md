# A seal executed a payment to its own payer

**Found by** a model that reviewed the safety rules, by reading. A test of the contract confirmed it.

**How it showed.** The ledger took such a batch as a candidate, although no honest member endorses it. The payment itself moved no money.

**Cause.** The rule was in the leader's checks of peer messages, which the contract does not share.

**Fix.** `Batch::has_valid_payees` serves both. Two cases stay exempt. Members of 0.1.0 endorsed such batches, so a header of version 1 may have a hidden
certificate. And a seal that a restore repeats must be able to execute whatever the lost seal of an earlier release did.

**Cost.** None.

**Tests.** `header_that_no_honest_member_would_endorse_is_not_executed` failed without the fix, and `payment_to_its_own_payer_*` cover the exemptions.
The property tests had let honest members endorse such a payment. That step now makes a withdrawal.
