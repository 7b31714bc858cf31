# An old first block and delayed clock samples pay a payment after its expiry

The [interval clock](../../decisions/interval-clock.md) has since replaced this mechanism, with its limits and most of its scenarios.

**Found by** a model that tested the fix of [the same case during a ledger outage](../clocks/delayed-clock-samples-pay-late.md). It predates that fix.

**How it shows.** A node restarts 7 s after a block, and its links stall once for 3 s at the end of their handshakes. It pays with funds that
were sent 0.6 s after `expires_at`. Every clock is correct, and the ledger runs.

**Cause.** With one to three blocks, `WallClock::get_bounds` takes the later of the ledger's time and the peers' median as the upper bound, with a margin of 0.5 s.
Both are dated when they are processed, so both can be early, and then outvote the node's clock.

**Not fixed.** No fix was attempted. The upper bound could include the first block's possible age, as `LedgerClock::clamp_time` does.

**Test.** `known/old_block_and_delayed_samples_pay_late` is the expected failure.
