# 99 Byzantine members of 300 delay payments by up to a minute

**Found by** a model that ran the attacks at full size. The bug is open.

**How it showed.** `kupari-byzantine --members 300 --byzantine 99 --rate 6000 --duration 120s`, alternating on an idle 32-core machine:

| Commit | p99, s | Maximum, s |
|---|---|---|
| 7c15b4f | 56% unfinished, 12.7, 4.2 | unfinished, 20.8, 9.4 |
| a2b648b | 14.7, 5.0, 41.8 | 24.1, 9.2, 51.4 |

The host was contended in the first run of each. No run had a violation.

**Cause.** Unknown. Bundling apart the batches that fail a round did not remove it. The attackers stalled 146,000 messages in the
best run of a2b648b and 260,000 in the worst. That suggests that payers split among several aggregators, which was not confirmed.

**Tests.** Only the command above, which CI cannot run.
