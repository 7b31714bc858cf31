# One slow clock paid an expired payment after a ledger outage

The [interval clock](../../decisions/interval-clock.md) has since replaced this mechanism, with its limits and most of its scenarios.

**Found by** a model that tested the queue.

**How it showed.** A node started an hour behind during a ledger outage. When the ledger returned, it paid a payment 12 s after its `expires_at`.

**Cause.** A restarted ledger serves its last block, and continues that block's time until members report their clocks. The node assumed
that its first sample was at most one interval old, so the ledger was a second slow source.

**Fix.** The ledger's time is only a lower bound until the process has seen four block times. Until then the members' clocks give the upper bound.
Trusting a first sample that the node's own clock confirms was rejected: a machine without an RTC resumes from the start of the outage too.

**Cost.** Until the fourth block, the ledger does not outvote a majority of fast peers, so payments may wait and get late timestamps.
The case of `one_wrong_source_of_three_is_outvoted` with such a majority now has four blocks instead of one: with one, it is this bug's input.

**Not fixed.** By reading, a slow node that has not heard a quorum's clocks has no correct source during an outage, and can sign a funded payment late.

**Tests.** `known/slow_clock_pays_expired_payment`, `blocks_from_before_an_outage_confirm_no_slow_clock`.
