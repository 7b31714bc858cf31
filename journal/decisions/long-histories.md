# Long histories

## The problem

A stress test of commit 70bcbd7 with 33 million payments found that:

- one bulk call of 4,000 new UUIDs took 14.6 s and caused three failovers, with a cold cache and 1 ms reads;
- a new id cost 21 µs on the protocol thread, which also waited seconds for compactions;
- 10,000 scattered old ids timed out, because each decoded its whole batch; and
- a duplicate check of 100,000 rows cost 3.4 CPU seconds at 2 million payments, and 25 at 33 million.

The index also depended on hidden interfaces of lsm-tree. All figures below are single runs on a 32-core machine with a load average of 110 to 240.
So CPU times are comparable, and wall times are upper bounds.

## The id index

The roofline for a new id is one hash, and one cache miss in each run's filter: about 0.5 µs. Earlier experiments at 100 million ids gave 15 µs for fjall and 11 µs for RocksDB.

`storage/runs.rs` is a sorted multimap of immutable files, merged by size in factors of four. Each file names the part of the history that it covers, so there is no manifest to protect.
A missing or torn file shortens the covered prefix, and the start indexes the rest again.

| `history_benchmark`, µs of CPU time per new UUID | 10 million | 100 million |
|---|---|---|
| Lookups on the protocol thread, mean while loading | 0.85 | 1.5 |
| Append on the protocol thread, with the entry's encoding and checksum | 0.41 | 0.44 |
| Flushes, merges and reads on other threads | 0.87 | 1.3 |

The longest append took 39 ms at 10 million, and 0.3 and 3 s in two runs at 100 million. An append waits once eight memtables are unflushed, which is the likely cause on that shared disk.
Starts of 5 to 14 s looked like the cost of loading the filters. In fact the benchmark's snapshot had no version, so each start scanned the history for a migration. A start takes 0.2 s.

A submission probes the filters twice: once to decide whether it needs the disk, and once in the core. Passing the first result on would nearly halve the lookup.

**Fingerprints have 64 bits, and every match is compared with the history.** Storing whole ids would have avoided that read, at twice the size. But a repeat reads its payment anyway.
A damaged entry cannot be compared, so it counts as a match: the request gets 503, and nothing is paid twice. The storage tests use 6-bit fingerprints, so that every id collides.

**One payment without its batch.** The first plan was a new encoding of entries, in blocks. That would have left old histories slow. The index instead stores the delta decoder's state and a CRC
for every 64 payments, for about 3 bytes per payment, and works for entries of every version.

**Released indexes are rebuilt**, so that lsm-tree could go. An entry that is damaged at the upgrade then needs a sibling, as after the loss of the index.

## Reads on other threads

The core stays synchronous and deterministic. `Node::get_read_hint` says what an input will read, the driver holds that input back, and other threads fill a cache from a snapshot of the index.
A cached answer names the prefix of the history that it covers, so the core searches only what follows it. A missing or failed result costs time only. This replaced the core's time-sliced lookups.

An asynchronous `HistoryStore` was the alternative. It would have added a suspended state to every request, and the simulator would have had to model it.

| On a devnet | Before, in the stress test | After |
|---|---|---|
| 4,000 new UUIDs, cold, with 1 ms reads | 14.6 s and three failovers at 33 million; 0.6 s for 1,000 at 2 million | 0.2 s and no failover, at 5 million |
| 10,000 scattered repeats | Timeout at 20 million | 0.26 s warm at 10 million; 0.72 s at 5 million with 1 ms reads |

Approvals, the import of a receipt and the first refund of a request got their hints later, and were not measured.
Audits, further refunds, the scan for a page's running totals and the append itself still use the disk on the protocol thread. So does hashing a batch for a receipt.

## Search

Segments of the search index are still never merged. A second set of runs maps each id, text and fingerprint to the segments that have it.

The first version reused the postings' 38-bit keys. A duplicate check of 100,000 rows still grew, from 4.8 CPU seconds at 2 million payments to 8.4 at 5 million.
It has about 800,000 keys, and each collision decodes an entry and computes its fingerprints. With 56 bits it takes 3.8 s at both 2 and 10 million.

The cost is space: 150 bytes per outgoing payment with an invoice and a reference, which has ten keys. Removing those postings from the segments would save 80 of the 230 bytes, but a frequent text would then return an unbounded list.

## Readers

With eight API threads, 250 streams that read from the beginning raised the p99 of other payments to 1.2 to 1.5 s. Now at most two pages are built at once for readers that are 2 MiB behind.
That p99 is 52 to 61 ms, and the streams share 72 instead of 214 MB/s.

Single calls could not be measured against their target of 50,000/s, because the machine was overloaded. Three alternating runs, before and after all these changes, gave 3,000 to 4,900/s with one API thread and 7,500 to 9,200/s with eight.

## Refilling a node

Both nodes decoded and encoded every entry. Sending the stored bytes took a refill from about 5 to 2.7 µs per payment: 28 s at 5 million, and 5.3 s at 2 million. The sizes and the machine's load differed.

A trio's node now [votes before it has the history](voting-before-the-history.md).
