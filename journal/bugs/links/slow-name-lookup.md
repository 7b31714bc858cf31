# One silent name server kept a member from the ledger

**Found by** a model that tested the product's surroundings.

**How it showed.** With the first of two name servers silent, no node fetched a block, and `settle` timed out.

**Cause.** Each lookup took 5 s, and the 3 s timeout of a connection attempt discarded it.

**Fix.** A lookup finishes in the background. While the next one is slow, callers use a result that is at most 60 s old. The peer dialer does the
same.

**Cost.** While lookups are slow, a changed address is noticed up to 60 s later, and a process's first attempt still times out.

**Tests.** The scenario `outside/dead_name_server_stops_settlement`.
