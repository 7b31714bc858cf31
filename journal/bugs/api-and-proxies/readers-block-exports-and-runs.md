# Slow exports and idle feed readers blocked other requests

**Found by** models that tested the ledger's restore and the clients.

**How it showed.** Four slow exports of one token refused every other token's. 26 idle long polls with `limit=10000` made that token's payment run
fail at its check.

**Cause.** Exports and event calls had plain semaphores. Idle polls held the budget that checks need too.

**Fix.** Both are pools that tokens share, like the connections. Events have their own memory budget.

**Cost.** An export of a token that has several may be closed for another token's. Reads may hold 256 MiB more.

**Tests.** The scenarios `restore/slow_exports_block_other_tokens` and `known/feed_readers_block_runs`.
