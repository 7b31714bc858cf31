# Fewer bundles and syncs where CPU time is short

## The problem

300 members as 750 nodes took 30% of the median two-core machine at 6,000 payments/s, where 70bcbd7 took 11%. A leader ran 145 ms/s and a follower 31, with 25 syncs/s.
The tunnels took another 18%. **The 11% are not won back.**

`perf` on those machines was flat: no function had over 7% of the nodes' user time. Call stacks of 99 one-node members on one machine, 80 ms apart, at 4,000/s:

| Part of a leader | Share |
|---|---|
| Links, TLS and polling | 19% |
| BLS: the certificate; the own share; collecting | 12.5%; 2%; 2% |
| Ed25519, which grows with the members | 9.5% |
| The log's thread | 9% |
| The API's threads, at 40 payments/s | 9% |
| Expanding and applying batches | 10% |

The busiest payer is as flat. At over 30,000 payments/s of its own, its API took 34%, of which half is the encoding of JSON. No other part had over 7%.
So only fewer bundles, syncs or messages give a large step.

## What changed

**The interval has four lengths.** It was 160 ms from 33 KB per bundle on, which 20,000/s just missed. It is now 160, 240 or 320 ms, and a row counts for its messages too.
By counting, uneven traffic of 300 members gets 160 ms at 20,000/s, 240 at 60,000 and 320 at 100,000. A payment waits for half the interval, even if the machines are large and idle.
Timeouts grow by twice the interval, which is why it ends at 320 ms.

With it, and with other changes, the 100 machines had a p99 of 975 ms at 60,000/s and 1,955 ms at 100,000/s, in one run each. The runs before it were limited by their single load machine,
so **its gain by itself was not measured there**.

**The record of `saved` and a holder's copies share the next sync.** The first waited a quarter of an interval, and the second not at all. So offline payees added a sync for each copy.
These are the log writes of a member in 5 s, from `copies_and_saving_share_the_syncs_of_locks_batches_and_receipts`: 31 simulated members, one seed, a bundle every 100 ms.

| | All online | 3 offline |
|---|---|---|
| Before | 142 | 171 |
| Only `saved` waits an interval | 128 | 148 |
| Only copies wait | 142 | 155 |
| **Both** | 128 | 130 |
| Only a payer's certificate waits too | 131 | 159 |
| All three | 116 | 117 |

The payee's finality did not change. The payer sees `saved` later by the time to its next sync, which is at most an interval, and by as much again if it needs holders. That was not measured.

Three small changes were not measured apart. An acknowledgement no longer starts a scan of all waiting rows. A batch's rows are added to the totals in one pass over the trie instead of two.
An indexed id leaves the registry with one lookup.

## All of it on one machine

Release builds alternated three times on 32 cores, with three sites 80 ms apart and UUIDs as ids. "Before" is the same source without these changes, and with an interval of at most 160 ms.
Each cell has the three runs. During the first pair, the host withheld 207 and 321 s of CPU time, and during the others at most 4 s. No run had a violation.

| | Before | After |
|---|---|---|
| **84 members as 210 nodes, uneven, 2,000/s:** the nodes' cores | 15.0, 12.0, 11.6 | 13.5, 11.1, 11.7 |
| Syncs per second and leader | 28.0, 29.7, 29.3 | 19.2, 26.6, 26.3 |
| p99, ms | 527, 403, 404 | 709, 390, 413 |
| **96 members with one node each, uniform, 140,000/s:** cores | 20.9, 20.2, 20.8 | 17.8, 18.7, 17.6 |
| Syncs per second and leader | 28.0, 21.5, 19.3 | 20.7, 13.8, 14.2 |
| p50, ms | 1,799, 588, 588 | 5,574, 530, 461 |
| p99, ms | 4,458, 1,300, 1,133 | 11,100, 861, 741 |

At the low rate the syncs fell by a tenth, and the gain in CPU time is within the noise. The routers between the sites lagged by up to 130 ms at the high rate, so fewer packets helped them too.

## What lost

| Option | Result |
|---|---|
| An interval of 140 ms at 6,000/s | On the 100 machines, one run each: the nodes' share fell from 29 to 24.5%, but p50 / p99 rose from 281 / 543 to 311 / 611 ms. |
| A payer's certificate shares a later sync, in "Let a payer's certificate and save records share later syncs" | 8% fewer syncs. But over 20 seeds of `slow_machines_that_a_quorum_needs_do_not_cause_a_retry_storm`, the mean p99 was 1,696 ms with it, 1,407 without it, and 1,568 before any change. The seeds range from 0.6 to 4.2 s, and no cause was found. Reverted. |
| Another allocator | Four groups in one network of 72 members, one run per rate. Against mimalloc at 1,500 and 30,000/s, leaders took: glibc -3% and +1%, jemalloc -4% and +1%, tcmalloc -7% and -3%. The last needs a C++ compiler. |
| Fat link-time optimization with one codegen unit | The build took 590 s instead of 167. Its gain is unknown, because the network of that trial, with 180 members behind routers in Python, never reached a quorum. |
| Acknowledging receipts at every second bundle | Not built. By counting, it saves the busiest payer 450 messages/s at 100,000/s, or about 2% of its machine. It brings each acknowledgement nearer to the timeout, after which copies cost far more. |
| Acknowledgements in the packets of remittances | Not built. Few of a busy payer's payees pay it in the same interval. |
