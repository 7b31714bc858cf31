# Witness requests blocked a handover

**Found by** a model that played dishonest members on real processes.

**How it showed.** Three members of ten sent witness requests with rising ballots, within their rate limit, to nodes whose syncs took 25 ms. Their own eviction did not finish until they stopped.

**Cause.** A member reported on a handover only at an instant when its whole witness table was durable. Each request changed the table before the previous write had ended.

**Fix.** The report waits only for the write that ends complete replies, and for a change of the sole writer. It may include later requests that are not durable yet. Those get partial replies at most, and a report could always include such a request.

**Tests.** `report_waits_for_the_durable_stop_and_for_no_later_request`, and `peers/witness_requests_block_handover`.
