# Another member's slow clock stops a scheduled payment during a ledger outage

The [interval clock](../../decisions/interval-clock.md) has since replaced this mechanism, with its limits and most of its scenarios.

**Found by** a model that tested the fix of [the same case with a fast clock](other-members-clock-stops-payer.md).

**How it shows.** Of four members, one is down and one is two days behind. A third restarts during a ledger outage. Its funded payment
with `process_after` shows `waiting_on: earlier_payment`, and expires when the ledger returns.

**Cause.** Without the ledger, the peers' lower median limits the lower bound on the time. Of two samples that is the slow one.

**Not fixed.** No fix was attempted. The node's clock could select between the medians, but a fast node and f dishonest peers could then pay early, which is worse.

**Test.** `known/slow_member_stops_scheduled_payment` is the expected failure.
