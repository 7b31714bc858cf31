# The ledger served a wrong settlement, or none

**Found by** models that tested the ledger and its restore.

| How it showed | Cause | Fix |
|---|---|---|
| A start from an old copy overwrote files in `settlement_directory`, and a restore served the settlement of an uncommitted block | A file was identified only by a number or height, which every fork reuses | Each file ends with its block id, none is replaced, and a reader takes the version that its chain contains |
| A ledger on an empty directory signed an empty list, and a member skipped that statement | The query named no block, and `last` was clamped to the ledger's count | The query names the member's block, and a ledger that lacks it refuses |
| One file with an I/O error blocked all later statements | The error failed the whole query, without end | After 10 s of errors, the file is left out like a corrupt one |

Refusing to start on a settlement above the state's count was rejected: the next number is also what a crash leaves behind.

**Cost.** A node gets no statements from a ledger of an earlier release, so upgrade the ledger first.
Ledger format version 4: 16 bytes more per file, and one more file lookup per read. Files of earlier releases have no block id. They are served
unless the chain has a version of its own, and a restore removes those that it can attribute to a fork or an uncommitted block.

**Tests.** Those in `kupari-ledger/src/block_files.rs`, and the scenarios `old_ledger_overwrites_settlement`, `restore_revives_uncommitted_settlement`,
`old_ledger_drops_statement` and `unreadable_settlement_hides_others`.
