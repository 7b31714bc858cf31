# After `--forget-ids`, a fork's transfer is skipped or repeated (open)

**Found by** the models that wrote [two](forgotten-ids-hide-late-views.md) [earlier](later-run-drops-confirmed-deposit.md) fixes.

**How it shows.** A restore forgets ids above a fork's height, and a member then presents that fork. A transfer of a run that was discarded before is skipped. Any other is executed, even if this chain has it already.

**Cause.** The chain cannot look up a forgotten id.

**Why no complete fix exists.** Take two chains, of which one has executed the fork's credit, and the other a credit with the same member and amount under another id. Once that id is forgotten, their states are equal. The first must skip the fork's credit, and the second must execute it. Comparing sums could decide some other cases, and was not built.

**Tests.** The two expected failures in `kupari-ledger/src/restore/tests/forgotten_ids.rs`.
