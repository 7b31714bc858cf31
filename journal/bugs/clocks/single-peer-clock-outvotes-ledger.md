# A single peer's fast clock outvoted the node and the ledger

The [interval clock](../../decisions/interval-clock.md) has since replaced this mechanism, with its limits and most of its scenarios.

**Found by** a model that tested the fix of [the slow clock](slow-clock-pays-expired-payment.md), which caused it.

**How it showed.** Of three members, one was down and one was two days ahead. The third restarted. Until its fourth block,
new payments got an `accepted_at` two days ahead, and a funded payment waited until it expired.

**Cause.** Until the fourth block the peers give the upper bound on the time, and with a quorum of two, one peer is their median.

**Fix.** With a single peer's sample, the node's clock gives the timestamps if the ledger confirms it.

**Cost.** If that peer is over a day ahead, new payments now wait for the fourth block too.

**Still open.** The wait. The node has the same samples if it resumed without an RTC after a ledger outage and the peer is correct.
Paying would then be late, which is worse.

**Tests.** `known/single_peer_clock_outvotes_ledger`. `--short-window` is the expected failure.
