# The speed of a catch-up

After [an hour's absence](measurements-0.1.0.md#one-hour) the busiest payee needed 228 s for its feed, against a goal of 60 s. Its
leader's one thread was the limit.

## Reproduction

```sh
MEMBERS=60 UP_ARGUMENTS='--replicas 2' scripts/benchmark.sh --rate 4000 --duration 10m --no-settle \
  --workload dominant-payee --time-return 0 --absence 6m
```

To compare programs on the same receipts, we stopped that load before the return and left the other members running. Each run then
restored the payee's two data directories, started its nodes, and read the feed from the leader. It had missed 718,558 payments, in
200,504 receipts with 6,265 certificates. Every run checked the order per payer, and gave the same checksum over all events.

The machine (32 vCPUs, AMD EPYC) was shared, with a load average of 20 to 80, so all times are longer than on an idle one. A first
attempt with 100 members was useless: under that load bundles were rare, and it would have given few and large receipts.

## Where the time went

The leader's thread used 13.6 s, at commit `8d7bdc5`. The last column scales to 1.2 million receipts, 15,000 certificates and 3.4 million events.

| Work | Share | Cost | An hour | Avoidable |
|---|---|---|---|---|
| Pairings, in batches of 16 | 30% | 0.66 ms per certificate | 10 s | No |
| Payers' signatures, in batches of 96 | 18% | 12 µs per receipt, over half of it to decompress `R` | 15 s | No |
| Hashes of headers, chunks, remittances and paths | 5% | 3.6 µs per receipt | 4 s | No |
| Encoding, checksum, file, index and cache of the history | 14% | 10 µs per receipt of 590 bytes | 12 s | In part |
| Reading events, and their JSON | 18% | 3.4 µs per event | 12 s | In part |
| Decoding, TLS, log and replication | 15% | 10 µs per receipt of 790 bytes | 12 s | In part |

Verification alone is half of the goal on one core, and the rest is spread over many functions. So no local optimization could
be enough, and the work had to leave the thread. This estimate is low: the hour had longer paths, more signers and a live load, and its
thread used about 115 s.

## Changes

**Page checks run on other threads** (`leader/page_check.rs`). The core hands a page out as an effect and gets the verdict as an input, so it stays
deterministic, and the simulator delays and reorders the results. No check was dropped. Small pages with known certificates stay in the step.

| Variant, one or two runs each | Wall, s | Leader's thread, s | Peak memory, MB |
|---|---|---|---|
| In the step | 14.1, 14.7 | 13.8, 13.1 | 54 |
| Outside, with the whole check under the certificate cache's lock | 11.2, under `perf` | 7.0 | 88 |
| Only the pairings under the lock | 8.0, 7.4 | 6.1, 5.4 | 80, 84 |
| With the API on its own thread too (`19021a0`), on the shared blocking pool | 7.8, 9.7 | 4.9, 4.2 | 87, 85 |
| On 1 thread | 8.6 | 3.7 | 60 |
| On 2 threads (chosen) | 7.7, 8.0 | 4.0, 4.4 | 70, 68 |
| On 3 threads | 8.1, 7.7 | 4.4, 4.2 | 69, 68 |

The serial pairings take 4 s of that, and come mostly at the start, because the pages of rare payers span many bundles. We guessed that the
added memory was a backlog of log entries, but at most four were unapplied. It came with the ten or so threads that the shared pool started.

**Compaction is deferred while there are few lookups.** Receipt keys sort by payer, so every flush overlaps the whole first level, which was
rewritten after every four. Now up to 20 runs accumulate, unless there is a lookup for every eight keys, as there is for a payer. The
reproduction is too small to show much of this. Appending the keys of 1.2 million receipts to an index in 48 s, in a test build, took
17.1, 16.8 and 16.8 s of flushes and compactions before, and 10.7, 10.9 and 11.6 s after.

**A sequential reader skips the index.** Each entry that was not cached cost a lookup of its boundary, 2.4 to 3.4 µs in that index.
We expected a large gain and measured none, because the reproduction's client kept up and read from the cache.

## Result

Alternating runs of `e50762e`, which already has the API's thread, and of the same with these changes:

| | Before | After |
|---|---|---|
| Feed complete, s | 15.1, 14.9, 18.4 | 10.5, 7.9, 8.7 |
| CPU of the leader's thread, s | 12.3, 12.4, 12.4 | 4.6, 4.2, 4.7 |
| CPU of the leader's process, s | 17.0, 17.1, 17.1 | 17.2, 16.4, 17.9 |
| CPU of its sibling, s | 6.1, 6.1, 6.1 | 5.3, 5.0, 5.5 |
| Peak memory of the leader, MB | 57, 56, 51 | 66, 69, 63 |

Under load, with the whole benchmark at 40 members and an absence of 150 s, one run of each took 13.8 and 10.9 s for 300,000 payments,
with no violation. The machine's load average was about 70.

The total work is the same, so the gain needs spare cores. The hour was not repeated. Scaling its 228 s by the thread's time gives about 85 s,
and by the wall time about 130 s, so on a machine as busy as that one the goal is probably still missed.

## Not built

- **Recording receipts bundle by bundle.** Catch-up stored the 200,504 receipts in 199,583 entries of 118 MB. Regrouped offline by
  certificate, they were 8,951 entries of 59 MB. The profile suggests a gain of about a tenth of the leader's thread. But a bundle is
  complete only when a page of every payer is in memory, which is about 40 MB for 300 members. The merge must also wait for the slowest
  payer, which lets a faulty one slow every feed, and rare payers' feeds would finish last instead of first. That seemed too much for
  disk space that only a long absence uses. It is the next step if that space matters.
- **Skipping the payer's signature**, which the endorsers have checked. The certificate does not cover its bytes, so a payer could
  have its payee store a receipt that fails offline verification and is useless in a fraud proof.
- **Pairings on several threads.** Busy payers' pages bring the same new certificates at the same time, so the threads would have to claim them.
