# A block that a restore had missed stopped the ledger until an operator restored it again

**Found by** a model that read the ledger's restore.

**How it showed.** One member held a later block than the restored one, and presented it afterwards. The ledger exited and refused to start.

**Cause.** The ledger treated every lost block as the sign of a stale directory, which an operator must judge.

**Fix.** If the block forks at or before the directory's latest restore, the next start repeats that restore. It commits only if a quorum follows the directory's chain, so a
stale copy or an unmounted volume still stops for good. It never forgets ids.

Discarding the block in the running ledger was rejected: that would duplicate the election, the skipping of heights and the restart of seals.

**Cost.** The ledger still exits once for each lost run that a member withholds, and is back about 7 s after its restart. While it tries, it holds the lock of its directory,
so an operator must stop the service before `kupari ledger restore`.

**Tests.** `only_a_block_that_forks_at_or_before_the_latest_restore_repeats_it`, and the scenario `restore/withheld_block_stops_ledger`, with and without `--at-once`.

**Expected failures.** That scenario shows the exit with `--without-exit`.
