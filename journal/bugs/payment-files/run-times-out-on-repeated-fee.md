# The check of a fixed fee read every earlier one

**Found by** a model that tested the clients.

**Symptom.** With 1,200,000 earlier payments of one amount and reference, and one node of a pair down, a run of one more timed out in its check.

**Cause.** The check paged through every match, with a call to the leader for each page, although only the newest counts.

**Fix.** A fingerprint leaves the search once it has a match. Failed payments are no match, so a check still pages through those.

**Cost.** The set of fingerprints is built again after a page with new matches.

**Tests.** The scenario `clients/run_times_out_on_repeated_fee`.
