# Where a node's time goes

`scripts/node_costs.py` reads the counters of a running devnet. The first table has 300 members as 750 nodes on 32 vCPUs of an AMD EPYC without AVX-512, which the load saturates.
The build is "Apply a follower's entries several bundles at a time", with a window of one. Each column is one sample of 5 s, and the mean of all members but the busiest tenth.

| Per bundle | Leader, 6,000/s | Follower, 6,000/s | Leader, 60,000/s | Follower, 60,000/s | Idle leader, per second | Idle follower, per second |
|---|---|---|---|---|---|---|
| Bundles per second | 2.9 | 2.9 | 1.4 | 1.4 | 0 | 0 |
| Protocol thread, ms | 16.0 | 3.1 | 34.6 | 5.8 | 7.5 | 1.6 |
| Log thread, ms | 0.8 | 0.8 | 1.5 | 1.6 | 0.1 | 0.1 |
| API threads, ms | 0.9 | 0 | 3.2 | 0 | 0 | 0 |
| Switches to the protocol thread; the log thread | 43; 12 | 15; 12 | 97; 20 | 29; 20 | 75; 2 | 24; 2 |
| Writing system calls | 50 | 12 | 134 | 22 | 58 | 9 |
| Syncs | 2.2 | 2.3 | 3.9 | 3.9 | 0.2 | 0.2 |
| Written to disk, kB | | 94 | | 317 | 3 | 3 |

If leaders write as much as followers, a payment costs the network 34 kB of disk writes at 6,000/s, and 5.5 kB at 60,000/s. Packets, hashes and allocations were not counted.

## By function

These are shares of `perf` samples at 100 members with relays, on d21c7b25. A bundle had about 65 headers, and cost a leader 7.3 ms and a follower 1.8 ms. That Xeon has AVX-512.

| Leader | Share | Follower | Share |
|---|---|---|---|
| Sockets, TLS and polling | About 25% | Applying entries | 39% |
| BLS: one signature, one pairing check | 16% | Log thread | 23% |
| Ed25519, at 15 µs per header | 14% | Sockets and TLS | 12% |
| Expanding, validating and applying | 12% | Polling | 8% |
| API; log thread | 7%; 5% | | |

## The roofline

A bundle of 100 ms at 6,000/s has 163 headers. Each leader [must verify](cost-per-bundle.md#every-member-must-verify-every-payers-signature) them all, which takes 2.5 to 3.3 ms. BLS takes
1.2 to 2 ms, and the state 0.9 ms with warm caches. Two syncs take 0.5 ms. So a leader needs 5 to 7 ms per bundle before any packet, against about 11 ms on the two-core machines.
Halving that takes fewer bundles or fewer headers, and not faster code. A follower needs its syncs and 0.6 ms, against about 2.5 ms.

## Against 70bcbd7

The build of the first table alternated with 70bcbd7, for 15 s at each load, or 10 s for 70bcbd7 at 60,000/s. The cells have the p99 in ms.

| Build | 750 nodes, dominant payer | 60,000/s | 1,000 nodes |
|---|---|---|---|
| 70bcbd7 | 1,252, 558, 644 | 2,963, 2,301, 1,708 | Not run |
| New | 929, 803, 633 | 7,334, 2,389, 2,388 | 3,347, 3,972, 2,948 |

## The pace on one machine

The runs used the first build that pipelines by default, with debug logs and the packed totals that were [not merged](../decisions/cold-caches.md). A temporary variable chose among three paces where members are near. Each cell has the p99 of two runs, in ms.

| Pace | 1,000 nodes, 20 s | 750 nodes, dominant payer, 10 s | 60,000/s, 10 s |
|---|---|---|---|
| Default | 7,176 (with steal), 2,817 | 855, 718 | 3,593, 2,205 |
| One batch and one round in flight | 3,040, 2,987 | 1,841, 1,103 | 3,813, 3,093 |
| Also longer timeouts | 2,694, 3,989 | 2,780, 800 | 2,342, 1,912 |

The guess was that pipelining at the start of a load causes the tail. That was wrong, so the default stays. **1,000 nodes and 60,000/s miss 2 s.** A trace of the bundles shows two causes:

- A cycle takes about 550 ms with 1,000 nodes, and 600 to 700 ms at 60,000/s. A payment that misses one bundle takes three cycles.
- With 1,000 nodes, two aggregators often served parts of the payers for several cycles, and each of their bundles has its full fixed cost. Why the payers stayed apart was not found.

Large bundles also exceeded the devnet's `max_direct_bytes` and went through relays. A higher limit was not tried.

## The busiest payer

At 40,000/s with UUIDs, of which one of 40 members paid over half, that member's leader took about 19 µs per payment: 62% on the protocol thread, 28% on the API's threads, and 4% for the id index.
The profile is flat. Accepting a payment, building its batch and applying it each take 8 to 15%.

In that run the p50 was 435 ms and the p99 4.2 s, although the protocol thread was a quarter busy. The likely cause is the member's one reader of events, which fetches and parses each page before it asks for the next.
Its incoming payments wait behind its own. That was not traced, and 200,000/s was not run.
