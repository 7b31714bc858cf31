# A payment with a quoted key was paid after its cancellation got 404

**Found by** a model that tested the operator's tools.

**How it showed.** A payment was queued under data version 2 or 3 with `Idempotency-Key: "invoice-1"`. After the upgrade, the cancellation of `invoice-1` got 404, and the payment was paid.

**Cause.** The old id includes the quotes. A cancellation tried the id without quotes as an alias, but not with them.

**Fix.** The quoted and escaped id is an alias too. The answer is 409 `id_conflict`, whose `payment_id` the client then cancels.

**Cost.** One more id lookup for the cancellation of an unknown id.

**Tests.** `known/upgraded_quoted_key_not_cancelled`.
