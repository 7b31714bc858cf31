# A later payment passed a refusable one that lacked only reserved funds

**Found by** a model that tested the fixes of the queue, of payment files and of cancellations.

**How it showed.** A `high` payment that a confirmed deposit covered was refused, because a later `normal` one was paid before the member saw the deposit.

**Cause.** Such a payment [blocked nothing](blocked-payment-loses-reserved-funds.md), because two of them could wait for each other.

**Fix.** It blocks the later ones if an older reservation exists. The oldest reservation then waits only for a funds check, so there is no cycle.

**Cost.** The later payments may wait for one more funds check.

**Tests.** `known/later_payment_passes_undecided_refusal` and `refusable_payment_that_lacks_only_reserved_funds_blocks_later_ones`.
