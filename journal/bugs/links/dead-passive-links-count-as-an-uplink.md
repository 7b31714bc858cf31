# A follower took its dead passive links for an uplink

**Found by** a model that read the logs of 300 members on 100 machines.

**How it showed.** Two seconds after 99 members were cut off, 66 of them handed over to a sibling that was cut off too, and 60 handed back at the return. The other members then dialed the
wrong node first. Five healthy members also handed over, while every quorum needed them.

**Cause.** A leader without a quorum asks its followers to stand by. Their uplink monitor counted every open link, and one answer from their own site confirmed the count. An idle passive link closes only
a second or more after that, and a handover needs half a second.

**Fix.** A follower that begins to stand by pings every member to which it has a link, and counts only those that answer. In one run each of two cuts with 61 members, the handovers fell from 15 to 1.

**Cost.** One ping and its answers per member, and one round trip before such a handover.

**Tests.** `follower_counts_a_passive_link_toward_its_uplink_only_after_an_answer` in `kupari-protocol`. `scripts/site_outage.py` prints the number of handovers.
