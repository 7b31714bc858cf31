# What the copies at successors cost at full size

**Question.** Every saved batch now goes to [three successors](../decisions/segments-at-successors.md), and a sole writer copies its queue. Does the main job still have a p99 under 500 ms, and what does a machine pay?
One machine cannot tell, because 750 nodes saturate it.

**Method.** As in [the main job](where-the-time-goes.md#method), with one load machine, 6,000 payments/s for 50 s and a new network for each run. The builds alternated on one set of machines, with one seed per pair of runs.
"After" is 19eba4dd, which also has other fixes. No pair wrote alone, so the copies of a queue were not measured. Every run saved every payment, with no violation.

| | Before (002b69ee) | After |
|---|---|---|
| p50, ms | 265, 249, 256 | 247, 257, 246 |
| p99, ms | 490, 402, 520 | 372, 458, 400 |
| Worst payer's p99, ms | 1,102, 484, 750 | 563, 708, 746 |
| The median machine is busy, % | 42.5, 41.9, 42.2 | 42.8, 42.9, 41.9 |
| A machine's directories grow, kB/s | 1,098, 1,073, 1,049 | 1,143, 1,203, 1,162 |

**Answer.** Finality and CPU time did not change beyond the spread between runs. The directories grow about 9% faster in the first minute, when most of that is logs, which stop growing. [Histories grow much faster](scale-cases-of-version-9.md#the-hour). Higher rates, and the copying of old histories after an upgrade, were not measured.
