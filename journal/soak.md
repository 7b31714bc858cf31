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
