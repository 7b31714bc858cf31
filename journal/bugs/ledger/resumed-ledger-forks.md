# A ledger that was resumed from a memory snapshot forked unnoticed

**Found by** a model that read the lineage's code. No tool here can snapshot a process, so the test copies the producer's state.

**How it showed.** The copy produced blocks while the members were away, until it had passed their height. Its chain then seemed to contain their block, and they followed it.
Only a lower counter, such as `deposited`, would have stopped them. A lost credit has none.

**Cause.** A block's id is its run and height, and the snapshot includes the run.

**Fix.** The fork needs blocks that are produced while the members are away, because the first that connects proves the loss. So the ledger starts a new run whenever the
number of members that ask for updates between two blocks falls to f, or rises above it. The fork is then an ordinary lost block, and a restore handles it.

Comparing more counters was rejected: nodes would stop following, but neither the ledger nor a restore could tell the two chains apart.
The threshold is f + 1 so that Byzantine members can neither hide the absence nor create runs by themselves.

**Cost.** Each such absence adds 32 bytes to every later view, and nodes fetch two whole views.

**The first block.** It is produced before the absence can be known, and a ledger that at most f members follow never changes its run. A digest per block in the lineage [was rejected](../../decisions/ledger-restore.md).
But a resumed process remembers the digests of the blocks that it has produced. So a node sends its block's digest in an HTTP header, and presents its view if that differs. The ledger then stops, and refuses to start.

The last 65,536 digests are also in a ring buffer on the ledger's disk, so they outlast a restart. That costs one unsynced write per block, and 3.4 MB.

**What remains.** The mirror lacks those digests, so the fork goes unnoticed if the resumed ledger loses its disk, or that write in a power loss, before such a node connects. The mirrored `history/` cannot replace them: it hashes the signed files, which no node sees. A restore cannot tell the two chains apart, and may continue the longer one.
Its last step, the repeat of recent credits and deposits, covers the lost block.

**Tests.** `resumed_pair_that_passes_*` failed without the first fix. `resumed_pair_that_lacks_only_one_block_is_noticed` was an expected failure, and `ledger_that_has_reused_the_id_of_a_block_*` checks the second fix through HTTP. `resumed_pair_*_after_a_restart` and `stored_digests_refuse_no_block_of_the_chain` check the ring buffer.
