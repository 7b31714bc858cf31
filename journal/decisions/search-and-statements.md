# Search and statements

Figures are in `docs/treasury.md`. Only the chosen designs were built; the numbers for the others are estimates.

## Where a period ends

A statement must add up to the ledger's balance, never change, and agree between payer and payee.

| Option | Why not |
|---|---|
| Cut by the member's clock | Payer and payee record a payment at different times, by hours if one was down |
| Append a marker to the history when the leader sees a cut mature | The ledger publishes only its latest view. A member that is down across three settlements sees one, so numbers have gaps and differ between members |
| Replay the ledger's blocks | It keeps 256 |
| The ledger records each member's sums and each payer's next sequence number | About 30 KB per settlement, but see below |
| **The ledger also records the matured totals of every pair** | Chosen. It costs up to one checkpoint's size per settlement, on the ledger only |

The sums alone looked sufficient until missing details were considered. A missing range starts after the last payment
that is accounted for, which may be days earlier, and ends at the payer's head. So it usually spans several settlements,
and nothing at the member says how its sum divides among them. With pair totals, the undetailed part of a period is the
difference of two totals less the detailed rows, and the ranges are not needed at all. The same totals show when a
statement is complete: amounts are positive, so the history has passed a cut once it accounts for the cut's totals.

Late details are left out, because a statement that was exported with a sum must not turn into rows. Search has them.

Nodes store no statement. Each export is recomputed from two signed settlements and the history, so backups, repair and
replication needed no change. The price is that exports stop while the ledger is unreachable.

A wrong guess: the real-process test first expected `undetailed` after killing the payer and the payee. It got payments
with amounts and no ids, since other members still retained the batches. The test now restarts those members too.

The export is one pass. Counting entries first would double the reads and delay the first byte by seconds, so JSON has
its count at the end, and camt.053 has sums without the optional `NbOfNtries`.

## The index

| Option | Cost for 10 million payments |
|---|---|
| More keys in the history's LSM tree | That tree is written on the core's thread, on every node, at 170 to 514 bytes per key (measured, `docs/storage.md`) |
| No index | A scan costs about 0.7 µs per payment, so 7 s |
| A Bloom filter per block of 32 KiB | At 1% false positives, a lookup reads 700 of 70,000 blocks, about 70 ms, after reading every filter |
| **Sorted postings per 4 MiB segment, never merged** | Measured: 20 bytes and 0.75 µs per payment, written once, off the core's thread; 3 ms per lookup |

A posting is 8 bytes: a 40-bit key and the entry's offset in the segment. The first posting of each 4 KiB page stays in
memory, so a lookup reads one page per segment. That is linear in the history, about 5 µs per segment, and would reach
50 ms near 150 million payments; merging segments can wait until then. Time ranges, `saved` against `settled`, and the
segments of a statement come from per-segment minima and maxima, with no postings. The slowest query is therefore a time
bound, which scans on average half a segment: 12 ms.

Indexing every node of an hour at 6,000 payments/s would add about 2 GB (21.6 million payments, two parties, 2.5 nodes).
So a node starts only at its first query, or at 32 MiB of history. That was 256 MiB until the history was compressed: 10 million
payments then fitted in 91 MB, and the benchmark's first search got a 503 with the index 42% complete.

The leader supplies only the history's end, the coverage totals and a page of unfinished payments (`Request::List`).
Whichever node took the request reads its own file, so a treasurer can point exports at a follower.

## Bounding a page

With a limit of 256 MiB per page, a page of `reference_contains` took 2.2 s, and under nine clients indexed searches took up to 91 ms.

| Cause | Change |
|---|---|
| The limit was in bytes, whose cost varies with compression, the cache and the archive | A page ends after 15 ms. It always does a minimum of work, so that it advances on a busy machine and short histories do not depend on timing |
| Two threads served all searches, so a lookup waited behind scans | 16 threads |
| The index was extended by a whole segment under its lock, and a query first indexed up to a segment itself | Steps of 64 KiB, every 50 ms |
| A time bound scanned half a segment | Each 16 KiB of history has its own earliest and latest time |
| A compressed segment had up to 400,000 payments, whose postings each query copies | A segment also ends at 262,144 postings |

The changes were measured only together, on a saturated machine: at most 18 ms of CPU time per page. A trigram index for
`reference_contains` was not built: it would take a posting per character instead of one per text, and references that are mostly digits
share all of their trigrams.

## Daily roll-ups

The ledger's sums are cumulative, so a day is the difference of two settlements, and adds up by construction. The ledger finds each day's
last settlement by binary search. Summing the day's statements at the node would read up to 2,880 of them per day. Days are UTC days of the
ledger's clock, so that payer and payee agree.

## Paging while payments move

A payment moves from the outbox to the history between two pages. Fixing the history's end at the first page would omit
it. Fixing it after the outbox is exhausted can list it twice. An omission looks like a payment that was never made, and
invites paying again, so the search repeats rather than omits.

## The id of a pain.001 transaction

`MsgId` and position was the first plan, because `EndToEndId` is often a placeholder. But an ERP that exports a run
again gives it a new `MsgId`, which would pay everything twice, and inserting a row shifts the later ids. `EndToEndId`
survives both, and it is the value that the payee expects in its camt.053. An ERP that reuses it gets a conflict or
"submitted before", which can be corrected, while a second payment cannot. Position remains the fallback for
`NOTPROVIDED`.

Two exports (one with control characters, markup and a 48-character id; one cut to about 1,000 entries) and the sample
pain.001 file were validated with lxml against the camt.053.001.08 schema in `genkgo/camt` and the pain.001.001.09
schema in `raphaelm/python-sepaxml`. A pain.001 run of 100,000 transactions was saved in 12.8 s on a devnet of 4
members, of which the command used 1.1 s of CPU.
