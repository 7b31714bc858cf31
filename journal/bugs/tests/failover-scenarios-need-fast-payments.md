# Two failover scenarios failed on an overloaded machine

**Found by** a model that repeated them: `known/withdrawn_takeover_deposes_survivor --hang` failed in 2 of 10 runs, and `known/link_fails_after_relayed_takeover` once. No logs were kept.

**Cause.** Random pauses and slow syncs reproduced no verdict. A delay of 130 ms on average after each `epoll_wait` failed the first scenario in 4 of 4 runs, with a healthy pair.
Both scripts probed with a new payment id every second, so they never saw a payment whose finality exceeded 1 s. The first also raised `KeyError` if one status call timed out.

The second scenario's failure was not reproduced. It had the same probe. Its takeover also [needs two blocks](../seals-and-fraud/concurrent-claims-take-two-blocks.md) of 8 s, so a claim that misses a block exhausts its 25 s.
With pauses of up to 1.4 s it missed its set-up window in 3 of 4 runs, which is no verdict.

**Fix.** Each probe retries one new id within the same timeout, and the status is polled.

**Cost.** None. The scripts never meant to limit finality.

**Tests.** Those two scenarios. The product is unchanged.
