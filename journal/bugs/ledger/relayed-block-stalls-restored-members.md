# A relayed block that a restore had discarded stalled the other members

**Found by** a model that tested restores.

**How it showed.** A member that had missed the restore relayed its later block to one that had not yet fetched the restored chain. That member stopped settling until the lost deposit was repeated.

**Cause.** A member takes any later signed block of its chain from a peer.

**Fix.** A node that a running restore has answered takes no block of the lost chain from a peer, until the ledger has given it one. So the quorum that the restore has counted stays on the restored chain.

**Cost.** During a restore, a member that lacks a block which others have cannot endorse headers that name it.

**What remains.** A node that has missed the restore cannot tell it from an outage, in which it must take relayed blocks, so no fix can exist for it. The mark is not stored, so the same holds for one that has restarted since.

**Tests.** `known/relayed_lost_block_splits_restore`. With `--restart` it is an expected failure, and `--restart --repeat` is the earlier test.
