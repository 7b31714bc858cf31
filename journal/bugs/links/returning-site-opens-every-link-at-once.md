# A returning site opened ten times the needed connections at once

**Found by** a model that tested failures under load.

**How it showed.** When 99 of 300 members returned after a cut, the machines accepted 152,000 connections in 2 s, where the leaders need 19,900. Payments between healthy firms waited up to 10 s.

**Cause.** Each node kept one dialer per unreached node, and only its first attempt was ever paced. All that began during the outage succeeded in the same second: those of leaders, of followers
that stood by, and of followers with passive links. Followers also accepted every dial.

**Fix.** Retries share a few permits, leaders first. A follower accepts no dial, and dials only a leader that its own leader has reached, some seconds later. See [the decision](../../decisions/paced-dials.md).

**Cost.** A returning leader needs about 3 s for its links instead of 1 s, by estimate for 300 members. While 99 members are down, a link that only one end can dial is retried every 25 s instead of 4 s.

**Tests.** `transport/tests/dials.rs` in `kupari-node`. `scripts/site_outage.py` measures it.
