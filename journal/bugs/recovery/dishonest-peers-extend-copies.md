# A dishonest payee could exceed a payer's quota, and a holder could prolong its recovery

**Found by** a model that read the copies of receipts as a dishonest member. Neither was run on real processes.

**Cause.** Each acknowledgement of a late range unblocked a payee again, although the quota for copies was used up. A holder that replayed one valid copy with a low sequence number restarted the wait for it.

**Fix.** An acknowledgement unblocks a payee once until 1% of the quota is free. Only a page that ends after the queried sequence number restarts the wait.

**Tests.** `payee_that_acknowledges_only_while_blocked_is_unblocked_once`, `replayed_copy_does_not_extend_the_wait_for_its_holder`.
