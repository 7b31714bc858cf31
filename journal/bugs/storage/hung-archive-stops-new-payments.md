# A hung archive stopped new payments

**Found by** a model that tested the operator's procedures.

**How it showed.** The leader's archive hung, and clients looked up 40 old payments. Bulk requests with new ids then timed out on every node, while all were ready.

**Cause.** All reads ahead shared 32 permits, and a hung read keeps its permit. Nearly every large request needs one, because some id passes a filter of the index.

**Fix.** A read ahead first runs without the archive. If it needs that, it returns its permit and waits for one of the archive's own, for at most 10 s, and its request otherwise gets 503. While a member's query is stuck, its repeats are dropped instead of being read by the protocol thread.

**Cost.** With an archive, each id that passes a filter is looked up in the index twice. A request that needs the archive repeats its local reads.

**Test.** `operator/hung_archive_stops_new_payments`.
