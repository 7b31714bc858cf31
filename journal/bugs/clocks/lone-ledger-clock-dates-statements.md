# The ledger's wrong clock dated every later statement

**Found by** a model that tested clocks.

**How it showed.** The ledger's clock was a day ahead, and a deposit settled before any node had started. No settlement is dated before the previous one, so a day of statements had that date.
A drifting clock did the same while no majority was connected.

**Cause.** The first block has no time but the machine's. And the time that the monotonic clock continued was the previous block's, which follows the machine's clock by up to 2 s per block.

**Fix.** The first settlement waits until the ledger has heard a majority of the members' clocks, unless it has a payment. The monotonic clock now continues the previous median, which a drift does not move.

**Cost.** Until a majority has connected once, a deposit or a release gets no statement. Its funds move as before.

**What remains.** A checkpoint that reaches a ledger which has never heard a majority settles by the only clock that it has, because one member must be able to settle alone.

**Tests.** `ledger/ledger_clock_dates_statements --without-members`, which was an expected failure, and `drift_of_the_system_clock_does_not_accumulate_without_a_majority`.
