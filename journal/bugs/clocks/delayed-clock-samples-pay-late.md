# Delayed clock samples paid a payment after its expiry

The [interval clock](../../decisions/interval-clock.md) has since replaced this mechanism, with its limits and most of its scenarios.

**Found by** a model that tested the fix of [the postponed default expiry](fast-clock-postpones-default-expiry.md), which caused it.

**How it showed.** A node started during a ledger outage, and was paused for 3.8 s while its peers broadcast their clocks.
It then paid with funds that were sent 1.2 s after `expires_at`. After a pause of 22 s, a default expiry was 21 s early. No clock was wrong.

**Cause.** A quorum's samples were an upper bound on the time, with a margin of 0.5 s. A sample is dated when it is processed, so one pause delays them all.

**Fix.** For expiry the margin is 12 hours. Timestamps keep the small one, but a later sample never decreases the quorum's time.
With no such bound at all, a node that is a day ahead would pay nothing during the outage.

**Cost.** Until its first block, a node with a fast clock holds the payments that have expired by that clock and have less than 12 hours left.

**Not fixed.** By reading, a pause of over 10 s that delays a quorum's first samples still makes timestamps early until the next ones.
First samples that are over 12 hours behind can still make a correct node pay late.

**Tests.** `delayed_samples_do_not_lower_the_upper_bound`, `delayed_samples_do_not_lower_the_timestamp`. The original scenario takes over a minute, and was not kept.
