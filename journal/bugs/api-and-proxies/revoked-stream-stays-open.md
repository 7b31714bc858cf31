# Idle requests outlived the revocation of their token

**Found by** a model that tested the clients.

**How it showed.** A stream stayed open for 15 s, and a long poll for its whole `wait`. Neither returned data.

**Cause.** They authenticated again only when something else woke them.

**Fix.** `run_until_revoked` checks the token of both every 500 ms. Tokens are cached for 500 ms instead of 1 s, so that the sum is the documented second.

**Cost.** Two wake-ups per second for each open request, and up to two reads of the configuration file per second instead of one.

**Tests.** `known/revoked_stream_stays_open`.
