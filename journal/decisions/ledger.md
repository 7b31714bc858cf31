# Settlement: a checkpoint that proves itself

## Problem

One member must be able to settle an hour of 21.6 million payments, and to leave, with every other member gone or hostile.
The ledger makes a block every 30 s and has a size limit.

## What the known designs offer

From excerpts of their documentation and incident reports; the full papers were not read.

| Design | Taken | Rejected |
|---|---|---|
| Fraud-proof rollups (Arbitrum BoLD, OP) | A claim belongs to a history, not to its sender, so anyone can continue a defence. A small reporter's share of the bond | Interactive disputes. They need growing bonds, can be outspent, and their timers have had last-move bugs. Our proofs are one transaction of two signed headers |
| Plasma | An exit that needs no cooperation, with a window | Exit queues: one had to be drained whole, and could outgrow a block. Here a release is a formula per account, O(n) per block. Exits keyed by a proof's encoding: one was paid 223 times. Here the slash is a flag on the account |
| Brick | The endorsers' records, not the victim's, stop a stale close, so a payee may be offline | A committee's approval to close. It removes the timing assumption, but then one member cannot leave alone. We keep the assumption, for closing only |
| Lightning | Watchtowers: every node is one for every member | Penalizing an old state, which punishes a restored backup. A race against a deadline under congestion: here a late checkpoint loses nothing, and the lanes bound the delay |

## Verified checkpoint against optimistic net balances

An optimistic checkpoint posts each member's net balance and head index, and is checked only if someone objects. It was not
built; its figures are arithmetic. The verified checkpoint's are from the `checkpoint_cost` example, at 300 members.

| | Verified totals | Optimistic net balances |
|---|---|---|
| Bytes | 275 KB sparse, 532 KB all pairs | 300 x 24 + 80 = 7.3 KB |
| Ledger time | 28-41 ms with 10 certificates; 425-663 ms with 300 | One signature, under 0.1 ms |
| Two honest checkpoints | Merge | Cannot be merged: a net balance is not monotonic. One must win |
| A false checkpoint | Rejected at once | Pays out unless someone objects in time |
| The objection | None | A balance depends on a whole column of totals. The objector may not hold the heads that the poster claims, so it must force their publication: two more rounds, and the same 532 KB |
| A missed window | Loses nothing | Loses money |

The optimistic one is 38 to 73 times smaller. But the block must fit the full data anyway, for the dispute, and 532 KB an hour
is 148 bytes/s. That saving does not pay for a timing assumption on every settlement.

All pairs misses the 500 KB goal by 6%. The totals are 360 KB of it. Sending each certificate once would save up to 35 KB, and a
Merkle multiproof up to 60 KB (arithmetic). Neither is built, because the entries are the same type that nodes exchange.

## One reservation instead of a set

The first design reserved the largest outflow among all signed headers above the accepted head. A closing payer can sign any
number of those. Keeping the (index, outflow) frontier is unbounded; keeping only the largest outflow lets a decoy at a low index
expire and take the real reservation with it; merging entries into (max index, max outflow) is safe but needs a cap and an argument.

None is needed. An endorser locks only the successor of its own head, and submits its cut with the lock. After that merge the lock
is either at the accepted index + 1, or decided. So the contract ignores every other index and keeps one number.

Three mutations of the rule were run against the contract tests: ignoring the reserve fails 6 tests, letting a smaller lock
replace it fails 2, and accepting any later index fails 1. The last is caught only by the property test in which the honest report
comes in the window's last block.

## Fair inclusion

A byte quota per member cannot work, because a cyclic cut cannot be split: 1/300 of a block holds no checkpoint. Members take
turns instead, least recently served first. Each competitor then goes ahead at most once, which gives ceil((f + 1) / k) blocks for k
checkpoints per block. The 12 MiB lane was chosen for k = 10 at 300 members and k = 1 at 1,024.

Checkpoints are verified in the block, under its work limit. Verifying at admission would let each spammer cost 300 pairing
checks per request. Fraud proofs are the opposite: they are verified at admission, because only n + 1 valid ones can ever matter.

Nonces were rejected for replay protection, since a member's nodes submit without agreeing on anything. A transaction names a
recent block instead. After a restart the ledger refuses heights from before it, so the set of seen transactions needs no disk.

## Storage without a log

The plan was a block log with snapshots. But the state is about one checkpoint in size, and replaying a log repeats pairing checks.
Each block now replaces the whole state by rename. That costs 4 syncs per block and removes replay, torn tails and compaction.
Pending cuts keep 48 bytes per member, not their totals, which is what keeps the state small.

## When is a checkpoint stale?

Under load every checkpoint is behind every node, so "behind my cut" answers each answer, one per block for ever. A node compares
with what it had two blocks earlier, and waits half a block before it submits, so that its cut covers what the others saw.

In the watcher's tests, 30 nodes under continuous load take exactly one checkpoint per interval. With 750 real nodes at 6,000
payments/s, 1 s blocks and 10 s intervals, the blocks of 6 intervals held about 2.5 MB, the size of 8 checkpoints. The machine was
overloaded (median finality 3.6 s), so nodes' cuts probably differed by more than the two blocks of grace. The extra answers did not cascade.

Wrong guesses, both found by reading and not by a failing run:

- The first watcher made every node submit in the last two blocks of a challenge window. With a devnet's 2-block window that is all
  750 nodes at once. Their checkpoints would queue, become stale and be answered again. Now only 16 nodes skip their turn.
- The first watcher read only committed state. A node that restarts without its siblings never learns its commit index, so it would
  have defended only its last snapshot. Without a leader it now replays its whole log.

## Conflicting certificates

"Slash all who signed both" is right only at one index. For headers at different indexes with overlapping sequence numbers, an honest
member may lock one, apply a rival's certificate, and endorse the rival's successor. That case halts payouts and slashes only the payer.

## A lone survivor at full scale

These two short runs preceded the hour in `docs/one-hour.md`.

One run on a shared 32-core machine: `kupari devnet up --members 300 --block-interval 1s --challenge-window 20s`, then
`kupari bench --rate 6000`. After 22 s the other 299 members were killed, then the survivor, and `kupari settle --config` ran
on one of its nodes.

| | |
|---|---|
| Settled balance against the survivor's last `saved_minor` | Equal, and the 300 balances sum to the deposits |
| Inclusion | The next block; the command took 1.1 s |
| Block with the checkpoint | 313,391 bytes, executed and synced in 51 ms |
| Signed view, state file | 40,941 and 364,312 bytes |
| Ledger's peak memory, with 750 nodes polling | 38 MB |

The same survivor under attack, with a challenge window of 20 blocks and a closing window of 40:

```sh
cargo test --release -p kupari --test cluster -- --ignored --nocapture survivor_of_300
```

One run with release nodes on the same machine, under heavy other load. The other 299 members were killed 35 s after the start of a
uniform load of 6,000 payments/s, when the survivor's cut had 195,765 payments. Nobody told the survivor to act.

| The cheater's move | Result |
|---|---|
| A checkpoint with a forged certificate | Rejected |
| A checkpoint from the start of the load | Answered 6 blocks later |
| A close, then the stale checkpoint and a forked header in the window's last blocks | Its accepted outflow equals that in the survivor's cut |
| Afterwards | All 300 balances equal the survivor's cut, which has every payment that the survivor had reported |
