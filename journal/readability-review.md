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
| Three test modules each have a `run_as_member`. | They are three lines each, with different arguments and results. |
| Two test files of replication and the console's style sheet just exceed 400 lines. | Each has one job. |
