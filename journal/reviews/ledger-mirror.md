# Independent test of the ledger's mirror and restore

## Runs on real processes

A debug build ran four members with two nodes each, during payments, withdrawals, credits, deposits and settlements. Each run then compared
balances, wallets, feeds, statements and a sample of replayed payment ids with the clients' record. None of the eight runs found a loss or a wrong balance.

| Runs | Faults | Result |
|---|---|---|
| 2, with 22 faults each | One side old, empty, corrupt, removed, paused or killed during a refill; swapped directories; a second live ledger | It refilled each time without an operator. |
| 1 | An upgrade from 70bcbd7, two earlier backups on each side in turn, and a restore from the older one | It refilled, and the restore was exact. |
| 3, with 3 losses each | Both copies lost, with a closing, and sometimes with a start from the backup first | The manual's steps worked. |
| 1 | `history/0` lost on both | The ledger logs the file and does not open its port. A restore ends that. |
| 1 | A settlement lost on both | The member that was down lists no statement. A restore ends that. |

The manual lacked the restore for the last two, and now has it.

## Findings

- **An abandoned block no longer halts the ledger.** The ledger stores a block only after the mirror, so each of its blocks is final unless both copies are lost.
  If only the mirror's latest block differs, the ledger replaces it. The mirror removes that block's files first, because they would pass the presence check.
  A longer fork still halts. The cost: if the ledger has run from two old copies that lacked exactly one published block, a returning latest mirror loses that block,
  and only the members' views prove it. Unit tests and the simulation cover this change, but no process test does.
- **A restore never ends without the batch of a settled seal.** Its scenario had stopped removing the last copy of that batch, and its known issue was deleted. Both are back.
- **From reading only:** after a start, `/readyz` answers 200 once all files exist. It reports a corrupt file only when the scrub reaches it.
  A unit test later confirmed that. The first scrub pass of each session now runs at full speed, and counts as pending.

## Changed tests

| Test | Verdict |
|---|---|
| `corrupt_settlement_is_repaired_and_never_omitted` | Stricter than its predecessor, which accepted an omission, but it no longer queries without pairs. |
| `ledger/rollback.rs` | It no longer ran the restore on a forked directory. It now asserts that refusal. |
| `ledger_rewrites_removed_files` | It keeps the check of a repeated deposit. It no longer removes `transfers/0`, which now needs 1,024 transfers. |
| `discarded_settlement_aborts_nodes`, `reseal_blocked_by_old_rollback` | They were deleted although they still apply. They are back, and pass. |
| `fuzz_ledger_restore` | It was deleted without a replacement under load, and is not back. |
| Other deleted scenarios | Most were judged only by their names and first lines, which concern the merging of forks or the omission of settlements. |
