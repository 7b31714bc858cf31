# A member on a congested link counted queueing delay as distance

The simulator test `member_on_too_thin_a_link_pays_slowly_delays_nobody_and_recovers` failed with a payment of 29.8 s, against a limit of 15 s.
The same scenario exceeded the limit with 8 of seeds 0 to 23.

An update counts as quick if it arrives within 400 ms plus four round trips. The round trip was the latest measurement, which congestion
raised to about 500 ms. So an update that took over 2 s was quick. The member then left the `overloaded` state or entered it late, received
shards, and requested full updates of over 100 KB, which occupied its link for up to 45 s.

The allowance now uses the peer's minimum round trip of the last 30 to 60 s. None of seeds 0 to 63 exceeds the limit. The slowest payment of a
run takes about 4 s with most seeds, and 10 to 13.9 s with six.

Cost: after a route becomes longer, updates over it are judged by the old round trip for up to 60 s, so a member that is behind may request
compact updates or report `overloaded` sooner.

Not adopted: requesting no full update while one is outstanding, avoiding peers with an outstanding request, and keeping the backoff while
a request is unanswered. Together they lowered the maximum over seeds 0 to 23 from 11 s to 6 s. But a silent Byzantine peer can trigger each,
and that effect was not measured.

Tests: the simulator test above, unchanged, and `base_round_trip_excludes_queueing_delay_and_follows_a_longer_route`.
