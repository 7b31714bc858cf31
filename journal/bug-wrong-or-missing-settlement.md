# The ledger served a wrong settlement, or none

**Found by** models that tested the ledger and its restore.

| How it showed | Cause | Fix |
|---|---|---|
| A start from an old copy overwrote files in `settlement_directory`, and a restore served the settlement of an uncommitted block | A file was identified only by a number or height, which every fork reuses | Each file ends with its block id, none is replaced, and a reader takes the version that its chain contains |
| A ledger on an empty directory signed an empty list, and a member skipped that statement | `last` was clamped to the ledger's count | A query with pairs is refused above that count |
| One file with an I/O error blocked all later statements | The error failed the whole query, without end | After 10 s of errors, the file is left out like a corrupt one |

Refusing to start on a settlement above the state's count was rejected: the next number is also what a crash leaves behind.

**Cost.** Ledger format version 4: 16 bytes more per file, and one more file lookup per read. Files of earlier releases have no block id. They are served
unless the chain has a version of its own, and a restore removes those that it can attribute to a fork or an uncommitted block.

**Not covered.** A query names no block. An old copy that has produced the requested number itself can answer one, until the first node stops it.

**Tests.** Those in `kupari-ledger/src/block_files.rs`, and the scenarios `old_ledger_overwrites_settlement`, `restore_revives_uncommitted_settlement`,
`old_ledger_drops_statement` and `unreadable_settlement_hides_others`.
