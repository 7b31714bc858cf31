# Payments that expired together stopped the funded ones

**Found by** two models, which tested the clients and the system under stress.

**Symptom.** When 240,000 unfunded payments expired at once, a funded payment waited 2.5 to 14 s, and the member changed its leader up to three times.

**Cause.** One step failed all of them in one log entry, which every node applied in one step.

**Fix.** The batch builder decides at most 512 failures that are not recorded yet, and at most 1,024 failures wait for their second commit. That
covers a closing account, a bulk of cancelled ids and a reconciliation too. The slowest funded payment then took 0.3 s, in a development build.

**Cost.** An expired payment stays `queued` until its turn, which takes some seconds for a full queue.

**Tests.** `failures_of_a_long_queue_take_several_log_entries`, and the scenarios `stress/mass_expiry` and `clients/mass_expiry_blocks_payments`.
