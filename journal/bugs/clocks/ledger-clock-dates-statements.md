# The ledger's clock alone dated statements

**Found by** a model that tested the ledger.

**Symptom.** With only the ledger's clock wrong, `settled_at` was off by a day if that clock was ahead from the first block, by the whole of a slow drift, or by the length of an outage.

**Cause.** A block's time was the median of the machine's clock, the previous block's time plus the monotonic time, and the members' median. The second
follows the first, so the machine had two votes.

**Fix.** A majority of all members overrides that median if each of their clocks is later than it, or each is earlier. The second case must hold for two blocks,
because requests that were queued while the ledger was paused have old readings.

**Cost.** A majority of members with wrong clocks now decides the time against a correct ledger. That takes more than f members.

**Limits.** While no majority has reached the ledger for 120 s, the median applies alone. A date that a settlement already has remains the lower bound of later ones,
because statements never change and each day's are consecutive. `--without-members` shows that as an expected failure: the clock is a day ahead from the first block,
a deposit settles before any node starts, and a later statement was 86,393 s ahead. An earlier attempt failed to show it, because it changed the clock only at a restart,
where the previous block's time outvotes it. A ledger with no other source cannot know that its clock is wrong, and waiting for a majority would end settlement by one member.
Nor can later settlements return to the true date: a statement of tomorrow makes today `complete`, and a complete day never changes.

**Tests.** Those of `clock.rs`, and the scenario `ledger_clock_dates_statements`.
