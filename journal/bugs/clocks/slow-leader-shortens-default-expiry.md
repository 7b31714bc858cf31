# A slow leader without another time source shortens the default expiry

The [interval clock](../../decisions/interval-clock.md) has since replaced this mechanism, with its limits and most of its scenarios.

**Found by** a model that tested the queue.

**How it shows.** A follower that is two days behind takes over during a partition and a ledger outage. A new payment's `accepted_at`
and default expiry are early by the member's idle time, 14 s in the test.

**Cause.** With no other source, the time is the later of the node's clock and the member's latest record.

**Not fixed.** It needs the same later correction of the expiry as [a fast clock](fast-clock-postpones-default-expiry.md). That was not attempted.

**Test.** `known/slow_leader_shortens_default_expiry` is the expected failure.
