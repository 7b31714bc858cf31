# Two unsigned messages abort any leader

**Found by** a model that tested the peer messages as a dishonest member.

**How it showed.** A notice and one shard aborted each honest leader with `attempt to subtract with overflow`.

**Cause.** A compact batch of format 3 could carry a payment list of format 2, which need not be sorted. The totals merged only adjacent rows of one payee, so the trie got one key many times and recursed past its last bit.

**Fix.** That combination does not decode, and `Totals::list_changes` returns `None` for payees that are out of order.

**Cost.** None.

**Tests.** `peers/one_shard_aborts_any_leader`, `payments_with_alternating_payees_have_no_totals` and the property test beside it.
