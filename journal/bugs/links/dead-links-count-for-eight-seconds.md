# Members that were cut off counted as connected for 8 s

**Found by** a model that tested failures under load.

**How it showed.** When 99 of 300 members were cut off silently, payments between the others waited 5 to 9 s, on machines that were 40% idle. A third of the aggregators, relays and slot owners were dead, and each cost a timeout.

**Cause.** Only pings found a dead link: about 2.5 s until three samples were overdue, 1 s for the sweep, and a timeout of 4 s. That timeout cannot be short, because a starved node answers late.

**Fix.** The transport reads the kernel's count of consecutive retransmission timeouts, which a starved node does not cause. After two it reports the member as disconnected, and keeps the link.
A timeout on three links starts the sweep. See [the decision](../../decisions/paced-dials.md#stalled-links).

**Cost.** One `getsockopt` per written link and 500 ms, or 100 ms while a link has had one timeout. Three lost transmissions in a row make a member count as disconnected for a moment, which repeats its greetings.

**Tests.** `peer_whose_machine_acknowledges_nothing_is_reported_but_keeps_its_link` in `kupari-node`, and `requested_sweep_pings_every_link_within_a_second_and_is_not_repeated_at_once` in `kupari-protocol`.
