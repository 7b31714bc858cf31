# A proxy's retry made a first run say "submitted before"

**Found by** a model that tested the clients.

**How it showed.** Behind the shipped proxies, a node died with a bulk request, and all 50 new rows had `replayed=true`.

**Cause.** The commands trusted `replayed` if they had made one attempt themselves. A proxy repeats requests without a sign.

**Fix.** `replayed` is true only if the id was in use when the command began: by the run's check, or by a lookup for a single payment with `--id`.
Otherwise it is empty.

**Cost.** A single payment with `--id` takes one more request, with three attempts of up to 2 s.

**Tests.** The scenario `clients/proxy_retry_reported_as_earlier_run`.

A model that tested this fix showed that the lookup gave up at a rate limit (`known/rate_limited_repeat_looks_new`). It now waits.
