# A history file that both machines had lost kept the ledger from starting

**Found by** a model that read the mirror's rules.

**How it showed.** The ledger never opened its port, and needed a backup or a restore, although it had its whole state.

**Cause.** A file of `history/` has the digests of the settlements and transfers of its blocks, and the ledger loads all digests before its first block.

**Fix.** If the two heads are equal, the ledger fetches what only the mirror has, checks each file by its checksum and its block, and commits one empty block as a new base (`rebase.rs`). The mirror adopts that like a restored chain, but no block is discarded.

Going on without the file's entries was rejected: its settlements would have become gaps, and `/readyz` would have failed for good.

**Cost.** That block comes without the usual wait, so the open windows lose up to one interval. Blocks before it can no longer be fetched.

**What remains.** If one disk is so old that the lost file must compare the chains, or a file of `transfers/` is lost on both machines, data is missing and the ledger still waits.

**Test.** `operator/lost_history_file_stops_ledger`. `ledger_reports_repaired_file_as_lost` now loses a file of `transfers/`, because the ledger no longer waits for one of `history/`.
