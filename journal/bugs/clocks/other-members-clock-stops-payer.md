# Another member's fast clock stopped a payer during a ledger outage

The [interval clock](../../decisions/interval-clock.md) has since replaced this mechanism, with its limits and most of its scenarios.

**Found by** a model that tested the queue.

**How it showed.** Of four members, one was down and one was two days ahead. A third restarted during a ledger outage, and its funded payments stayed `queued`.

**Cause.** Without the ledger, the upper bound on the time was the peers' upper median. Of two samples that is the fast one, so every default expiry was in doubt.

**Fix.** While the ledger gives no upper bound, the node's own clock selects the time between the two medians, unless it is over 10 s before both.

**Cost.** In that state, two slow clocks of three, including the node's own, can pay a payment after its expiry. Before, it waited.
The node cannot distinguish them from one fast clock.

**Tests.** `known/other_members_clock_stops_payer`, `members_outvote_one_wrong_clock_without_the_ledger`.
