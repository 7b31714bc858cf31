# A ledger that started from two old copies ended an abstention

**Found by** a model that compared the project's records with its history. The [first guard](old-ledger-ends-abstention.md) had been removed, because one member of four could withhold its answer for good.

**How it showed.** A restored member that knew of no later block took the old ledger's height, so heads that it had endorsed before could end its abstention.

**Cause.** The mirror confirms a height, but is no witness if it is old too.

**Fix.** The ledger itself counts the members that have named one of its blocks since it started (`lost_blocks.rs`). It signs an abstainer's height only once q others have. One of them would have stopped a ledger that lacks a certified header's block.
After a closing window of blocks it signs anyway, so a withholding member delays the end, but cannot prevent it. The request differs only by an HTTP header, which an earlier ledger ignores.

Asking the peers again was rejected: it costs a round with every rollback, while the ledger needs the confirmation only once for each start.

**Cost.** After a restart of the ledger, an abstention cannot end while fewer than q other members reach the ledger, even if they get its blocks from peers.

**What remains.** A member confirms through any one node, even one whose siblings have a later block and cannot reach the ledger.

**Tests.** `restore/unconfirmed_ledger_ends_abstention` failed without the fix. `restarted_ledger_ends_an_abstention_only_*` and `member_that_withholds_its_queries_*` check the counts.
