# A restore of the ledger discarded blocks that members had acted on, or never ended

**Found by** two models that tested the ledger and restores.

**How it showed.** Followers that could not reach the ledger outvoted the blocks of their own members, and a closing was undone. Nodes from `kupari backup`, or
just upgraded from 0.1.0, neither stopped an old ledger nor restored it. A member whose leader had lost its disk never followed the ledger again.

**Cause.** The replicated state had the view without its signature. A node voted with the block that it had fetched itself, and could present no other.

**Fix.** The leader logs the signature with each view. A node presents its own view and its member's, including one in an entry that it cannot know to be
committed. Only the member's is its vote: with the higher of the two, stale nodes on a long fork kept a second restore from ending. A view that an earlier release stored stops the ledger once f + 1
members name lost blocks, and is restored once f + 1 attest the same state. One of 0.1.0 has only net flows, which serve as lower bounds, and no deposit ids, so that restore may need `--forget-ids`.

A single member's unsigned view was rejected, even with `--members 1`: it could invent balances.

**Cost.** 65 bytes in the log for each block.

**Not covered.** If all members have only views that an earlier release stored, those are newer than the ledger's backup, and no f + 1 have the same state, the
restore does not end (`old_ledger_at_upgrade --distinct-views`). Taking a view whose counters f others equal or exceed was considered and not built:
a dishonest member could lower any counter, such as another member's deposits, and still pass.

**Tests.** `restore/tests.rs`, and the scenarios `restore_outvoted_by_stale_followers`, `restore_from_node_backups`, `unsigned_discarded_block` and `old_ledger_at_upgrade`.
