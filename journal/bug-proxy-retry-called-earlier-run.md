# A proxy's retry made a first run say "submitted before"

**Found by** a model that tested the clients.

**How it showed.** Behind the shipped proxies, a node died with a bulk request, and all 50 new rows had `replayed=true`.

**Cause.** The commands trusted `replayed` if they had made one attempt themselves. A proxy repeats requests without a sign.

**Fix.** `replayed` is true only if the id was in use when the command began: by the run's check, or by a lookup for a single payment with `--id`.
Otherwise it is empty.

**Cost.** A single payment with `--id` takes one more request, of at most 2 s for each node.

**Tests.** The scenario `clients/proxy_retry_reported_as_earlier_run`.
