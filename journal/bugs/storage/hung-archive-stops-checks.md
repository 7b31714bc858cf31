# A hung archive stopped searches and payment runs

**Found by** a model that fixed [the same fault for submissions](hung-archive-stops-new-payments.md), by reading.

**Symptom.** Sixteen searches of old payments hung in the archive. The node then answered no search and no duplicate check, so no run could start on it.

**Cause.** Reports share 16 threads, and a hung read keeps its thread.

**Fix.** At most 12 of them read the archive at once. Once no read has started for 5 s, further ones fail with 503.

**Cost.** Twelve instead of 16 searches read a slow archive in parallel.

**Test.** `operator/hung_archive_stops_new_payments --searches`.
