# Light accounts on the ledger and in members

## The problem

Every table of a member and of the contract had one entry per account, and most had one per pair. With 50,000 accounts a dense cut has 2.5 billion totals,
a view has 50,000 accounts in every block, and a checkpoint does not fit a block. The [manual](light-accounts-rules.md) has the rules that we built.

## Decisions

**Light ids have their own range.** They start at 65,536, so members keep their dense tables, their bitmaps and their 16-bit encoding. A network without light accounts sends the same bytes as before.
The price is that an evicted member cannot keep its id as a light account.

**One persistent trie holds every table by light id.** `LightMap` is a copy-on-write radix trie with cached digests. A clone costs nothing, and the difference of two versions costs what changed.
That gives view updates, the watcher's comparison of cuts and the ledger's work per block from one mechanism. The ledger signs the trie's root, so an update needs no proof.

**Names and keys are in one shared, append-only directory.** A record never changes, so every clone of a `Membership` can share it. The price is that a light account cannot replace its keys or raise its bond.

**A head travels with all its totals.** The [model](checkpoint-uploads.md#deltas) sends the totals that changed. The payee limit bounds a light account's totals at about 10 kB per minimum bond, and a typical one has under 200 bytes.
So the unit of change is the account, and the receiver has no base to disagree about. A request for a cut lists every head's index in about 2 bytes, which is the one message that grows with all accounts that have paid.

**An upload is assembled in the mempool.** The model's slots, rounds and postponed deadlines are not built. A complete upload is published in consecutive blocks, and its last part is one ordinary checkpoint, merged wholly or not at all.
Senders take turns by parts. No deadline moves, because the default closing window of 20,160 blocks is far longer than the wait. Locks do not depend on the upload: they go in their own transactions, with the heads of their payers.

**Light batches have their own bundle.** One payer that splits its locks fails a round, and a light account's bond is a hundredth of a member's. A separate bundle confines that to other light accounts.
Its budget is shared among the members that forward batches, because an aggregator cannot tell cheap identities apart but can tell gateways apart.

**Closing and slashing share the queue of seals.** A seal costs every member a report. Without one queue, 50,000 accounts could start theirs in one block by closing or by convicting themselves.

## Measurements

`member_that_was_away_catches_up_and_settles_every_firm_alone` ran once per row, in a debug build on a heavily loaded 32-core machine. Six members have one node each.
One pays every firm, and each firm pays a member and other firms. The test signs and forwards the firms' batches. Then a member that was down catches up, the others are killed, and it settles alone.

| Accounts | Firms that each pays | Block interval | Catching up | Blocks until the ledger accepts | That member's peak memory | The ledger's |
|---|---|---|---|---|---|---|
| 20,000 | 20 | 2 s | 4.9 s | 3 | 170 MB | 300 MB |
| 50,000 | 20 | 5 s | 19 s | 4 | 352 MB | 615 MB |
| 50,000 | 200 | 5 s | 64 s | 8 | 499 MB | 1,009 MB |

## What went wrong

- Two limits relied on there being at most 1,024 accounts, and only runs with 50,000 showed them. A member's batch builder never counted payees, so it signed a header with more than 4,096 rows, which nobody endorses.
  And the announcement that answers a certified bundle exceeded its size bound, so the aggregator banned honest members.
- Encoding members' head indexes as varints saved a few bytes, and changed the timing of the thin-link simulation enough to fail it. Messages about members now have exactly their old bytes.
- The simulator's honest light payers first spent inflow that was certified but that no intact member had applied. That is the loss that a seal may cause, and it made honest payers insolvent. A light node must spend only what a member has applied.
- They also named no block, so that two restored members blocked them for ever, and took a quorum of shares for a certificate. An idle account still prolongs an [abstention](../../docs/known-issues.md).

## What still grows with all accounts

- The ledger writes and mirrors its whole state with each block: 25 MB for 50,000 accounts before any has an accepted head.
- A member's snapshot holds every head, and a restarted member verifies the whole view once.
- While heads are unsettled, the watcher visits each unsettled one per view.
