# A closed member's balance had more pending than saved

**Found by** a model that checked a record of requests against the promises.

**How it showed.** For up to 80 ms after a closing seal, `saved_minor` and `available_minor` were 0, but `pending_out_minor` was not.

**Cause.** The payments that the seal omitted counted as pending until their refusals were committed, although the same block had released their funds.

**Fix.** The part of the pending amount that exceeds the saved balance counts as queued.

**Cost.** None known.

**Tests.** `known/closed_balance_breaks_formula`.
