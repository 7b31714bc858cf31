# Documents contradicted each other

**Found by** a model that listed the project's promises.

**How it showed, cause and fix.** Each pair of statements was written at different times.

| Stronger statement | Outcome |
|---|---|
| A status never moves backwards | A bug at seals, with the scenario `known/seal_moves_status_backwards` |
| A saved payment always settles, given only f and an honest ledger | It cannot while a member may close alone. The README lists that case |
| A cancelled id is never paid | The product keeps it: a quorum stores the id before the answer |
| Missing the challenge window loses nothing | True. The runbook meant the closing window |
| A backup of any age is safe | True of the bond. The other page meant its outdated queue |
| Reads and cancellations work without a quorum | A confirmed cancellation must survive the loss of every disk, so it needs a quorum. A restarted pair cannot know alone which node is current |
| Statements never change and have no gaps | Figures do not change. Entries gain details that arrive late, which is better than omitting those for good. A settlement of which every copy is lost cannot be shown |
| An account change is in a statement within one challenge window | The quota adds up to 15 blocks. Without it, one member could make everybody store one settlement per block for good |
| The ledger's connections use 40% of its descriptors | The comment in the service file was stale |
| A skip follows a change to the queue | It is an empty header |
| A seal takes three blocks, and a pair fails over without a block | Both are the normal case. Large locks do not fit three blocks, and q - 1 witnesses cannot decide without the ledger |
| A stopping node finishes its requests | A request can wait for an absent quorum without limit, so the stop must cut it off. The 503 is retryable |

**Cost.** None. **Tests.** The corrections of text have none.
