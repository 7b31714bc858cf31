# A large transaction never reached the ledger over a thin uplink

**Found by** a model that tested seals, as a lead.

**How it showed.** The only running endorser of a batch with a hidden certificate had 6 kB/s for each request to the ledger. Its 256 KiB of
locks never arrived, the seal ended with the closing window, and the ledger released the saved payment to its payer.

**Cause.** The ledger allowed 30 s for a body and the client 40 s for a request, whatever their size. Every attempt started again from the first
byte. Checkpoints and the ledger's responses had the same limits.

**Fix.** Each 2 kB of a body add a second to those timeouts, on both sides and in both directions. A body that stalls still times out at its receiver as before.

**Cost.** If a proxy accepts an upload and never answers, the node waits that much longer: 7 minutes for a full window of locks. Two such uploads delay
other large ones of their kind meanwhile. A lost route is still left to the HTTP client's TCP timeouts. Below about 2 kB/s per request, a large one still fails.

**Tests.** The scenario `seals/thin_uplink_loses_locks`.

**Expected failures.** `large_upload_arrives_at_1000_bytes_per_second` shows the ledger's timeout. It pauses the clock, since the upload would take four minutes.
