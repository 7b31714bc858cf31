# The repeat of a saved payment gets `check_outdated`

**Found by** a model that tested clients.

**How it showed.** The repeat reached a deposed leader, or a member that had forgotten the id. The permanent 409 says that nothing was submitted.

**Cause.** The leader answered from its own state, without the gate, and ignored forgotten ids. A cancellation's refusal bypassed the gate too.

**Fix.** Both answers pass the gate. While ids are forgotten, the answer is `not_ready`.

**Cost.** The refusal takes a round trip to a sibling.

**Tests.** `record/saved_payment_gets_check_outdated`.
