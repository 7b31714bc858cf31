# A fast clock holds a funded payment until it expires during a ledger outage

The [interval clock](../../decisions/interval-clock.md) has since replaced this mechanism, with its limits and most of its scenarios.

**Found by** a model that tested the fix of [delayed clock samples](delayed-clock-samples-pay-late.md). It is the stated cost of that fix.

**How it shows.** A node starts one hour ahead during a ledger outage, and reaches every member. A funded payment that expires in 10 s
shows `waiting_on: earlier_payment`, although there is none, and expires unpaid.

**Cause.** Without a block, `WallClock::get_bounds` adds `MAX_SAMPLE_DELAY_MS`, 12 hours, to a quorum's time. So the quorum does not outvote a smaller clock error.

**Not fixed.** No fix was attempted. A sample that answers a request would have a delay of at most the round trip, but that changes the wire format.

**Test.** `known/fast_clock_holds_funded_payment` is the expected failure.
