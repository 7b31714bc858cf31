# Restarts of a ledger with a fast clock shortened its windows

**Found by** a model that tested the ledger.

**How it showed.** With a clock that was one minute ahead, each start added a block after 5 s: 4 blocks in 24 s, with an interval of 30 s.

**Cause.** The ledger subtracted the latest block's age from its first interval, and took that age from the machine's clock.

**Fix.** A ledger that has a block waits a whole interval after its start. [Further restarts](../seals-and-fraud/ledger-restarts-stop-blocks.md) continue that interval.

**Cost.** After an outage, the first block comes up to 25 s later with the default interval. Nothing changes with an interval of 5 s or less.

**Tests.** The scenario `known/ledger_restarts_shorten_windows`.
