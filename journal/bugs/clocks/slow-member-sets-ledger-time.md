# A slow member sets a restarted ledger's time, and pays an expired payment

The [interval clock](../../decisions/interval-clock.md) has since replaced this mechanism, with its limits and most of its scenarios.

**Found by** a model that tested the fix of [the slow clock](slow-clock-pays-expired-payment.md).

**How it shows.** For three blocks, only a member that is an hour behind reaches a restarted ledger. It pays a payment 13 s after its `expires_at`.

**Cause.** The ledger takes one reading as the members' median, and so continues the time of its last block. The node trusts
any four block times as an upper bound. One slow clock is then two of its three sources.

**Not fixed.** No fix was attempted. A quorum of peers could raise the node's upper bound, but fast peers would then stop a payer whose clock
the ledger confirms, which `one_wrong_source_of_three_is_outvoted` forbids. Marking such blocks as unconfirmed changes their format.

**Test.** `known/slow_member_sets_ledger_time` is the expected failure.
