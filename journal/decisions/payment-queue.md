# The payment queue, remittance texts and balances

Treasurers need priorities, scheduled payments, a shortfall and a low-balance event. Integrations need invoice data
that reaches the payee, and their own data that does not. A plain payment could grow by at most one byte.

## Where the fields live

| Fields | Stored in | A plain payment's Borsh encoding |
|---|---|---|
| `memo`, `invoice`, `shipment`, `leg` | `Remittance`, as one optional box. The header's salted Merkle root already covered it | +1 byte |
| `priority`, `process_after`, `metadata`, and the older `on_insufficient_funds` and `expires_at` | `SparseOptions`, one optional box that only the payer stores | -1 byte |

So the payer's log record keeps its size, and the payee's grows by one byte. The history's delta encoding omits most bytes
that equal the previous payment's.

Rejected:

- **A convention inside `reference`**, such as `inv=88;leg=2`. It needs no format change, but every payee would parse
  text, and search would have no index.
- **A string map for the payee.** Two firms would have to agree on keys, and camt.053 would have no place for them.
- **Variable-length integers in `Remittance`.** It would save 5 bytes per payment before delta encoding. But five bytes from a
  peer would then decode to over 200 in memory, against about nine times the input now.

Limits count characters, as ISO 20022 does, so a remittance can have 1,740 bytes instead of 340. Two bounds had rested on the
old figure without saying so: a full batch's receipt in one 16 MiB message, and a full queue in one 256 MiB snapshot. Both are now
byte limits of their own: 5 MiB of remittances per batch, checked by the payee too, and 96 MiB of text in the queue.

## A priority reserves nothing

Gross settlement systems often let an unfunded urgent payment hold back all others. That protects it from starvation, but one
mistyped amount would then stop the firm's payments for a day, and here an unfunded payment never blocks another. So priority
only orders the offer of funds. The cost is real: a steady flow of small payments can starve a large `high` one.

A batch keeps its payments in the order of acceptance. They are final together, and lookups in the pending batch are a binary
search by ticket.

## Sealing with a long queue

The sealer used to walk the replicated queue from its start whenever the smallest unfunded payment became affordable, and again
whenever one expired. It now keeps its own index: a heap of scheduled payments, a heap of expiries, and a flat list of the
unfunded ones with their amounts. Nothing of it is replicated, so snapshots and followers pay nothing.

A member with one node, in a devnet of four, queued 240,000 payments. In each of 150 rounds it received 1.00 and paid 1.00. The
figure is that node's CPU time per round, in three runs of the optimized development profile, on a machine with a load average
of 60 to 200. The first two rows alternated; the other two are from a few minutes earlier.

| Queue | ms per round |
|---|---|
| Unfunded, each round funds the oldest; before (0e1c43a) | 15.0, 12.5, 13.0 |
| The same, with the index (54e78ad) | 9.4, 6.8, 7.2 |
| Scheduled for later | 4.7, 5.5, 4.7 |
| Empty | 5.5, 5.1, 4.8 |

The wrong guess was that the old walk cost 25 ms, and the flat list well under one. They cost about 8 ms and 2 to 4 ms. The scan is
still linear when new funds cover an unfunded payment. A tree of minimum amounts would make it logarithmic; it was not built,
because this is the queue's largest size and happens at most once per batch.

## The low-balance alert

It had to be the same on every node, so it is part of the state machine: the levels are a record, and the check runs after
every record and appends to the history. Evaluating it in the API would give each node its own events and no cursor for them.

Two levels prevent flapping. A minimum time between events was the alternative, but the state's clock advances only with records,
so an idle member would report its recovery up to a ledger block late.

## Balances

The ledger pays a withdrawal out of received money before that is settled, so the largest possible withdrawal equals `available`,
and a second name for it would say nothing. `withdrawable` therefore also leaves the queue funded.

A balance carries a feed cursor. Money is spendable before its event exists, because the event waits for the remittance, so the
cursor alone does not tie the two. `unreported_minor` is that difference.

## Payment files

`memo` used to be another name for the `reference` column, and is now a column of its own. A date without a time and an offset is
refused as `process_after`, since its instant would depend on the sender's time zone, and so would a repeated run's comparison.
