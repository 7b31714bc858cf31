# A wrong clock dates `member.rolled_back`

The [interval clock](../../decisions/interval-clock.md) has since replaced this mechanism, with its limits and most of its scenarios.

**Found by** a model that checked clients' histories, which saw it once. Another reproduced it on real processes.

**Symptom.** A restored node whose clock is an hour ahead dates the event an hour ahead, although the ledger and all other members are right. The event's position in the feed is right.

**Cause.** A new leader records the rollback before it has a sample of another clock, so `get_timestamp_ms` has only the node's own.

**Why it is open.** The same record starts the abstention and holds the queue, so it cannot wait for a sample. A separate, later record for the event
would change the log's format, and a member that is cut off would hide its rollback from clients. That was judged worse than the wrong date, and not built.

**Test.** The open case `known/wrong_clock_dates_rollback`.
