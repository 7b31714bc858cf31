# Silent and returning members got turns as aggregator

**Found by** the simulator's seed 760228, and by a model that tested failures under load.

**How it showed.** With three dishonest members of ten on thin links, one payer's batches took 6 s each for minutes. A site that returned became primary, slot owner and collector while it was 14 s behind.

**Cause.** A missing link report counted as good, and a report outlived its link.

**Fix.** A peer has no duty until it reports spare bandwidth on its present link, and a [rejoining member](../../decisions/backoff.md) does that only after 8 s.

**Cost.** A dishonest member can still publish a good report and then be silent. Each of its turns then costs a timeout.

**Tests.** `silent_or_returned_member_takes_no_turn_while_a_third_of_the_members_have_reported`, `site_that_returns_in_its_turn_aggregates_only_once_it_is_current`, and the seed.
