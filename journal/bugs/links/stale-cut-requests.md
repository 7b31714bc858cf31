# A new leader kept asking for cuts after it had caught up

**Found by** a run on 100 machines, in [one of 44 takeovers](../../measurements/congestion-and-failover.md#the-probe-and-the-new-catch-up).

**How it showed.** The new leader of the aggregator sent about ten requests a second for over a minute, also without load. In the simulator, every new leader
fetched up to as many bytes after its first update as in it. A test that limits those bytes held for one of eight seeds.

**Cause.** Each reason to ask a peer is a claim, which causes two requests and their hedges, 250 ms after the previous claim's. A claim that names no heads never lapsed.
An aggregator that was behind made one for each payer's submission, and 300 of them last 75 s. That matches the run, which we did not repeat. Any new leader made a few for its first links and certificates.

**Fix.** A submission without its parent names that parent. A new leader drops its unnamed claims with its first live bundle.

**Gain.** In eight seeds with two takeovers each, the bytes after the urgent update fell from 7 to 31 KB to none.

**Tests.** `submission_without_its_parent_causes_no_request_once_the_cut_has_that`. `new_leaders_of_the_busiest_payer_and_payee_catch_up_mostly_by_one_urgent_update` now runs four seeds.
