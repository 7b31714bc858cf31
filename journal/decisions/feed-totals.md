# A running total in every event that moves money

## Problem

Clients were told to skip known event ids, and to count amounts only after a rollback. Five known issues came from that, because a rebuilt feed can divide
the same money differently: single payments exist only while somebody still has their receipts. Keeping ids stable had already cost an unbounded wait for
offline payers, a fetch of old deposits from the ledger, and releases that waited for their statement.

An exhaustive model of four payments across two rollbacks has 470,596 readings. Skipping ids is wrong in 366,790 of them. Crediting
`max(0, total_minor - credited)` is wrong in none.

## Where the total comes from

| Option | Why not |
|---|---|
| In each history entry | Stored entries cannot change: cursors and siblings depend on their chained checksums. Old entries would need a second mechanism. |
| In the cursor | A cursor would hold 600 totals, and existing cursors have none. |
| In the index | The upgrade would rebuild the index before the node starts. |
| Checkpoints, added up forward | A reader at the end of the feed scans half an interval for each page, and one damaged entry hides the totals after it. |
| **Checkpoints, subtracted backward** | Chosen. Only this option was built. |

The state already has each pair's total at the end of the history. The totals at a cursor are those of the next checkpoint, or of the state, less the
payments in between. A reader at the end therefore scans only what it is about to read. Any other scans about 256 KiB once, and its next page finds its totals in a cache.
The leader appends a checkpoint by copying the state, so a payment causes no work. In a unit test, 2,000 new entries caused one read, that of the latest checkpoint.
Neither throughput nor a history of 100 million payments was measured.

A released history gets its checkpoints from a background scan of 256 KiB per 10 ms. Release 0.1.0 left some outgoing amounts without an event. They count as
the start of their sum, so that a total is the certified one and does not change in a rollback. Finding them takes a second scan, on those networks only.

The cost is that a damaged entry also blocks the pages of up to one interval before it.

## A cold start is an event

A member cannot tell a volume snapshot from a restart. Treating every start as a rollback would deadlock a network that restarts together, so it only
reports `member.restarted`, in the log entry that ends the first step of the recovery. A first start has no event: a member accepts nothing before its first
header is certified, and that header reveals an emptied disk. The entry has a nonce, so that two starts from one snapshot never share a cursor.

## Smaller choices

- The deposits that a view lists still have one event each. That takes 20 lines and no wait, and a treasurer expects it.
- A follower samples which payers' details are overdue, so a new leader continues those timeouts without a record. It leaves the payer a quarter of the timeout.
- An incomplete day keeps its `closing` row and `CLBD`. Clients recognize a whole download by the first, and importers need the second.
