# The soak test

The problem: one run of 70 minutes has to measure an hour at peak load, a return after an hour, and a settlement by one node. A repeat is expensive.

| Decision | Alternative | Reason |
|---|---|---|
| An absent payer's payments go to other payers | Keep retrying them | The busiest payer sends 16% of the load. The network would get 4,800 payments/s instead of 6,000, and then 3.4 million at once. |
| Its client stops 5 s before the kill | Kill it with payments in flight | Their outcome is unknown, so the expected balances would be ranges. The failover tests kill members in mid-payment. |
| A settlement interval of 75 minutes, starting near the start of the load | The default hour | An hourly checkpoint falls anywhere in a 64-minute load, and leaves the survivor only the rest. |
| The survivor's answer is unattended | `kupari settle` | It is the stronger case. The transaction's reference height still separates the wait for its turn (5 blocks) from inclusion (1). |
| The history's vectors are reserved | Let them grow | The busiest member's reach over 100 MB, and are copied under the lock that every client takes. |

The checker needed no change: a synthetic history of 23.4 million payments is checked and summarized in 39 s by a debug build on an overloaded machine.

In runs of 4 minutes at full size, the median node grew from 26 MB after one minute to 29 or 30 MB. That coincides with the filling of the history's entry
cache, which a median node reaches after about 5 minutes, and of the index's memtable. Both are bounded. With 13 members, whose nodes fill them in seconds,
the median was 25.6 MB after 0.7 million payments and 26.8 MB after 4.3 million.

## The hour

It passed at the first attempt; `measurements-0.1.0.md` has the figures.

- **Idle priority did not protect the measurement.** With builds under `SCHED_IDLE`, a trial got 7 cores and a p99 of 14.6 s. Linux groups
  tasks by terminal session, and shares the cores equally between groups. With a raised group priority, the same trial had a p99 of 358 ms.
- **We expected the median memory to be flat after 5 minutes.** It stayed at 31 MB until minute 25, and then rose to 35. Grouping the nodes
  by the size of their history showed a rise between 24 and 250 MB of history, and little beyond. That fits the index's bounded caches,
  but no heap profile confirmed it, and no run was longer.
- **Catch-up took 228 s, against an extrapolated 115 s of CPU time.** The leader's thread got half a core, and no function had more than 7% of its profile. Index compaction, on other
  threads, took more than a quarter of the member's samples. Verifying pages on several threads is the next step, and would need the
  deterministic core to hand out work. [It now does](catch-up.md).
