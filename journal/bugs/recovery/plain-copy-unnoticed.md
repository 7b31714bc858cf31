# A plain copy of a data directory counted as current

**Found by** a model that reproduced the documented limits.

**How it showed.** A member was started from `cp` copies of its directories, which the manual called safe. It did not abstain, so a dishonest payer
got one deposit saved for two payees. It did not hold its queue, so it paid a cancelled payment.

**Cause.** Only `kupari backup`, `kupari restore` and a repair wrote the restore marker.

**Fix.** `durable-end` records its own inode number and birth time, and a start that finds others writes the marker. `cp -a` over the existing files keeps
both. The change time would show that, but `chown -R` changes it too, and service managers and container platforms run that at a start: a whole
network would abstain. So the file has 128 KiB allocated beyond its end. `cp` truncates its destination, which frees them, and does not allocate them again.

A move to another file system is a copy, and moving every directory would stop the network. `kupari node confirm-move` binds the record to its new file.
A flag file or a setting was rejected, because it would be copied along and apply to later copies. Waiting for an operator at each copy was rejected,
because a rollback is always safe and ends by itself. Directories of earlier format versions have no record, so unpacked fixtures start as before.

**Why a reverted volume snapshot cannot be noticed.** Take two runs. In one, the member stops at time t and restarts. In the other, it goes on, gives an endorsement
that only a dishonest aggregator and an unreachable member hold, and is reverted to t. Every bit on its volumes is equal in both, including inodes and
times, and so is every message that it receives. It must act alike in both. Abstaining in both means that a restart of the whole network leaves no
quorum. A counter on another volume is reverted with the machine, and one at other members costs a further quorum round for each endorsement.
The same holds for an original that is used again after a copy has run. The manual lists these cases, and says to install such data with `kupari restore`.
A revert under a running node is noticed.

**Cost.** One command per node for a move of a whole member, and 128 KiB per node. A file system that changes inode numbers causes a needless rollback.

**Tests.** `storage::tests::lost_writes`. The cluster tests' `roll_back_disks` confirms its copies, so they still test a rollback that storage cannot see.

Its scenario is `known/plain_copy_allows_double_spend`, which is an expected failure with `--volume-snapshot`.

**Expected failures.** `known/unnoticed_rollback_loses_queue` shows an accepted payment that such a snapshot loses. An empty disk did not reproduce that, because it
is reported as a rollback. Nor did a pair's sole writer, which accepts nothing without a quorum.
