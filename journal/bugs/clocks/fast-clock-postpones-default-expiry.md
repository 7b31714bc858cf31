# One fast clock postponed the default expiry

The [interval clock](../../decisions/interval-clock.md) has since replaced this mechanism, with its limits and most of its scenarios.

**Found by** a model that tested the queue.

**How it showed.** A node started 30 days ahead during a ledger outage. An unfunded payment got that `accepted_at`, and was paid after 48 hours.
`clock_error_seconds` was 0.

**Cause.** Of two sources that disagree, the later gives the timestamp, so that no payment expires early. All peers together were one source.

**Fix.** Without a sample of the ledger, a quorum of other members replaces it as the third source of the upper bound. The metric follows the timestamp.

**Cost.** During a ledger outage, a quorum of slow peers outvotes a correct node, which can then pay late. [A later fix](delayed-clock-samples-pay-late.md) limits that.

**Still open.** With fewer peers' clocks, the timestamp is still the node's. A complete fix must correct the expiry afterwards, because a node also
accepts payments while it has no other source. A cap in the leader's memory starts again with each leader, so that needs a new record. It was not attempted.

**Tests.** `known/fast_clock_postpones_default_expiry`, `members_outvote_one_wrong_clock_without_the_ledger`. `--member-down` is the expected failure.
