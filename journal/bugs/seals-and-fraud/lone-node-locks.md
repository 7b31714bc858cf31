# A lone node did not get its locks and proofs onto the ledger

Models that tested the core and the seals found four forms of this on real processes.

- Two locks that could never become candidates took both of a node's submissions in every block, so a seal dropped a saved payment.
- One such large lock took the member's one place in the checkpoint lane, with the same result.
- A lone node did not challenge a checkpoint whose head conflicted with its lock.
- Twenty older seals with large locks stretched an honest closing from 3 blocks to 21.

## Cause

Only a leader fetched the ledger's heads, so no other node could tell that a head had decided a lock. The watcher sent the two oldest
submissions, whatever the ledger would queue. All kinds of transaction shared eight uploads, and no status covered locks.

## Fix

- Every watcher fetches the accepted heads that a view shows to differ from its cut (`watcher/ledger_heads.rs`). It drops decided locks and derives fraud proofs. The commands share this code.
- A block's submissions follow the ledger's quotas (`watcher/lock_schedule.rs`). Plain rotation is not enough: two large uploads race for one place, and the smaller always wins.
- Each kind of transaction has its own limit of uploads.
- A lock or proof that stays missing is a settlement stall.

## Cost

Followers fetch heads too, usually one per seal. A lone node still gets at most one large submission into a block, which is the ledger's quota.
It does not fetch a head with the same index and outflow as its own; `kupari challenge --config` compares those too.

## Tests

`watcher/tests/lone_node.rs`, and the scenarios `survivor_omits_lock`, `one_large_lock_displaces_another`, `lone_node_cannot_challenge` and `older_seals_delay_closing`.
