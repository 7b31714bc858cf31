# A funded payment expired while another awaited its refusal

**Found by** a model that tested the fixes of the queue and of payment files.

**How it showed.** In a ledger outage, a payment of 0.01 that was valid for 3 s expired on a full account.

**Cause.** It [waited for the funds round](later-payment-takes-funds-of-refused.md) of an earlier payment, which takes 5 s without the ledger.

**Fix.** That wait ends 3 s before the expiry.

**Cost.** Such a payment may take funds that, with a deposit that the member has not seen yet, would have covered the earlier one. The member cannot know that before the expiry.

**Tests.** `known/funded_payment_expires_behind_refusal` and `blocked_payment_is_released_before_its_expiry`.
