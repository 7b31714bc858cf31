# 99 Byzantine members of 300 delay payments by up to a minute

**Found by** a model that ran the attacks at full size.

**How it showed.** `kupari-byzantine --members 300 --byzantine 99 --rate 6000 --duration 120s` on an idle 32-core machine. The first two rows alternated.

| Build | p99, s | Maximum, s |
|---|---|---|
| 2eeaf96, which has no `lie-about-links` and places the attackers differently | 5.7, 5.1, 5.6 | 11.4, 8.9, 9.2 |
| Before the fix | 29.2, 17.7, 29.6 | 37.7, 25.8, 40.8 |
| With the fix | 7.0, 5.0, 6.8 | 11.1, 9.2, 12.0 |

Every run saved and settled all 720,000 payments, with debug logs on.

**Cause.** The delays began where the ranking has several Byzantine members in a row. Members that report poor links or are banned take no turn, so one
silent member was the first choice for four turns. Its penalty ended with each turn. Every payer then timed out on it again, and then on members that only
other payers had banned, and collected its own quorum at the third attempt. Up to 150 such bundles overloaded the network, and the backoff reached 4 s, so
that a payer never got to the working aggregator within one turn. That aggregator, if it had no payment of its own to time out, also passed each wave to the
silent member and waited.

**Fix.** A penalty for lateness lasts eight turns, or until the aggregator certifies a bundle. It lasts one turn if no certificate has arrived for a whole
turn, since an outage makes every aggregator late. One retry of each batch goes to the best-ranked aggregator that has lately certified a large bundle,
and aggregators pass stragglers to that one.

**Cost.** Byzantine members that keep each other busy can delay a payer's own quorum by one timeout.

**What remains.** Each bad aggregator in a row still costs a timeout, so the p99 stays above 2 s, and its median is 1.2 s above that of 2eeaf96.

**Tests.** The simulator's `silent_aggregator_is_not_retried_in_every_turn` and `late_payers_join_the_busy_aggregator_instead_of_collecting_their_own_quorums`.
