# Reading the code as a newcomer

A model that had written none of the code started from the README and `docs/architecture.md`, and followed one payment, one
failover and one fraud proof. It read those paths in full. It covered storage, transport, relays, the devnet and the command line
only with searches for repeated lines, repeated function names, long functions and unused items.

## What was hard, and what changed

| Path | What was hard | Change |
|---|---|---|
| All | Following calls ends at every disk write and link. The architecture page named roles, but not where a path resumes. | The page lists each path by file and function, and defines the words with a local meaning. |
| Payment | `leader.rs` (488 lines) created the roles, dispatched messages and executed jobs. | `dispatch.rs` and `jobs/runner.rs` took two of the three. |
| Payment | The aggregator both queued batches and judged refusals. | `aggregator/round.rs` |
| Payment | "Sync" meant a disk sync and fetching a peer's cut, at times in one function. | `catch_up.rs`, `FetchQueue`, `CutRequest`, `CutReply`. The encoding is the same. |
| Payment | The gate, which a reviewer must trust most, also tracked payment ids for idempotency. | `finished_ids.rs`, with its own argument |
| Payment | The leader imported from the node that owns it, the state from its watcher, and the reports from the HTTP layer. | `node_io.rs` and the node's `clock.rs` |
| Failover | The refusal of a forked ledger was in the driver, so the core alone would have passed such a block to replication and the watcher. | It is in `node/ledger.rs`. |
| Failover | The page said that only the gate holds the keys. The transport and the ledger link sign too. | It now says what only the gate signs. |
| Fraud proof | Proofs were made in the context and in two files named `apply.rs`. | `leader/evidence.rs` and `state/evidence.rs` |
| Fraud proof | The merge and the proof each defined a shrunk total. If they disagreed, a member could refuse a head and be unable to prove why. | `Totals::is_at_least` |

Also written once now: the check of an ordered list of members, a request's wait, two error texts, and the node's reading and
conversion of time.

Replication was the easiest part to read: each file opens with its argument, and `lib.rs` says which file holds which rule.

## How it was checked

After the split of the leader and the aggregator and the renames, 24 simulator seeds gave the same event counts as before them. The
earlier changes have only the test suite behind them. Every pattern of `scripts/check-guards.sh` still matches its file.

A search for runs of six repeated lines was a poor guide. It listed 87 pairs, and the exact ones were derive lists, trait
signatures and command-line options. Every real duplicate above was shorter than that, and showed up in reading or as a repeated name.

## What was left, and why

| Item | Why |
|---|---|
| `Context` is shared by all roles, and four of its fields are queues between two of them. | Returning those values instead changes the order within a step, and needs a long simulator sweep. It is the largest remaining obstacle. |
| `AccountView::reservations` is a list of at most one. | An `Option` changes the signed view and every stored snapshot. The comment says "one at most". |
| "Round" is a bundle in flight, and also a confirmation of the leader. | Each is the usual word in its field, and no file uses both. |
| The outflow limit is computed in the contract and in its view. | One line on two types. A comment ties them together. |
| The API's enums mirror the core's. | It keeps the JSON independent of the stored format, and clients independent of the core. |
| Four functions replace a file atomically. | They differ in what they keep: a mode, an owner, or a fixed temporary name. Three are a few calls to `tempfile`. |
| The node and the ledger each have an accept loop and a four-line `bind_listener`. | The loops differ in TLS, tokens and draining, and the two share no network crate. |
| `Backoff` is written by hand. | It has 30 lines, and its callers reset it and skip to its maximum. |
| Two test files of replication and the console's style sheet just exceed 400 lines. | Each has one job. |

## Second review: the last round, read for defects

Another model, which had written none of the code either, read the non-test source that changed since `a7edd16`: the queue and its
clients, the history, the relay's shards, storage, reports, HTTP, the ledger's client, payment runs and the console. It did not read
the devnet, the simulator, the transport, or the aggregator, endorser and ranking.

| Defect | Fix |
|---|---|
| Repeating a payment file is the documented way to resume a run. After a rollback it confirmed every held row and paid every forgotten one, including rows that had been cancelled and paid under another id. | The run stops at such rows until `--confirm-rolled-back` is passed. The check lists the queue first: 1.3-1.5 s against 0.3-0.4 s for a dry run of 100,000 queued rows, in a test build on a busy machine. |
| The ledger's client checked each settlement against its query, but not the length of the list. On a plain HTTP link, the signed answer to `limit=1` passed for `limit=2`, and a statement then started at genesis. | The ledger signs the query with the list. One comparison replaces 18 lines of checks. |
| The manual offered `--process-after` for a pain.001 file with a future date, which was refused with it too. | The date is compared with that time. |

The API still takes a repeated id as the confirmation of a held payment. A separate call would protect only the payments that are in
the backup: one that was accepted and cancelled after it is a new payment to the member, whatever the API. Only the client's
records can cover both, and for a payment run those are its result file. A run that is interrupted, or repeated with other rows,
overwrites that file, and then only the held rows are found.

One gap was left. The restore marker stops applying at the log's next entry, which is the first term's `BeginTerm`. If that term ends before
the report of the rollback follows it, only the chain reveals the rollback, and so not a change that was made without a quorum.
This was found by reading, and has not been reproduced.

| Test change | Verdict |
|---|---|
| `recovery::status_lists_...` asserts that a cancellation fails (`5b60754`) | It replaced nothing, but a lost connection also passed. It now requires the error of the hold. |
| The same test under load (`5e1b0a6`) | It lost the comparison of the balance while the payee is offline. It still checks the lost sum then, and every balance at the end. |
| Seeded random texts in the storage tests (`9f8e42c`) | As strict: the counts, lengths and assertions are the same, and each batch has its own seed. |

`DeltaCodec::read` now checks the canonical form one run at a time, and copies nothing. In three alternating runs on a busy machine, a
value in a list of 2,000 took 289, 169 and 166 ns, against 375, 357 and 326 ns. A test enumerates every delta of six binary bytes.

The search for repeated lines again found only derive lists, signatures and options. Reading found the page limit and the parsing
of a history position and entry written twice, and `run_as_member` is now one method of the test cluster. In 185 rewritten forms of a
payment CSV, a pain.001 file, a host list and a deposit list, no id, payee or amount was misread.

## A review of the last changes

A model that wrote none of them read the changes after `0268746`. It found no double spend, loss or panic, and these three defects:

- **Packing could make a bundle larger than its estimate**, because packed amounts have at least 16 bits. With 84 cheaters' batches of
  one-cent payments, an honest aggregator's notice exceeded the limit, and every member banned it. The simulator's batches are too small to
  reach that limit. Receivers now allow for the largest excess (`full_bundle_of_narrow_rows_*`).
- **Two skips at a huge index hid a cheater's later rivals** from the aggregators (`rivals_far_ahead_*`).
- **An interrupted payment run emptied the earlier result file**, which is what reveals rows that a rollback forgot.

The restored log's mark could also be lost in a crash between a term's first two entries. It is now part of the first
(`restore_is_reported_after_a_crash_in_the_first_term`).
