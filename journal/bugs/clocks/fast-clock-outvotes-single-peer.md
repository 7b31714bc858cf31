# A node's fast clock dates payments against its only peer and the ledger

The [interval clock](../../decisions/interval-clock.md) has since replaced this mechanism, with its limits and most of its scenarios.

**Found by** a model that tested the fix of [a single peer's fast clock](single-peer-clock-outvotes-ledger.md), which caused it.

**How it shows.** Of three members, one is down. Another restarts 20 s ahead, and gives a payment an `accepted_at` that is 20 s ahead.
The documented tolerance is 10 s.

**Cause.** With one peer, `WallClock::get_timestamp_ms` uses the node's clock if it is within 10 s of the ledger's range.
Until the second block, that range is a whole block interval wide.

**Not fixed.** No fix was attempted. That rule could apply only if the peer's time is outside the ledger's range.

**Test.** `known/fast_clock_outvotes_single_peer` is the expected failure.
