# Paced dials and stalled links

## The problem

A [returning site](../bugs/links/returning-site-opens-every-link-at-once.md) opened every link in the same second, and a [failed one](../bugs/links/dead-links-count-for-eight-seconds.md) was noticed only after 8 s.
A failover and a first start need their links at once, so no rate limit on all dials would do.

## Dials

| Option | Verdict |
|---|---|
| One rate for all dials | It slows a failover: 299 links at a rate that spares healthy machines take seconds. Rejected on paper. |
| Permits for retries only, which a success returns | Chosen. An outage costs a fixed number of attempts per second, and a return is clocked by the handshakes themselves, so it slows down on busy machines. |
| A permit that is held until the attempt ends | Members that accept and never answer would hold all permits for 4 to 10 s each. So a permit ends after 1 s. |
| Followers test their uplink before they stand by | It would add a step to the failover of a leader without an uplink. Instead their first attempts end before the kernel repeats a SYN, and their retries get two permits. |
| The listener limits dialers that do not lead | A hello does not tell a passive follower from a pair's node that needs its witnesses. So followers delay their own dials. |
| Handshakes on another thread | A handshake takes 0.3 ms, so the 200 that a healthy leader still gets take 60 ms in all. The cost is in the packets, which another thread does not save. Rejected on paper. |

## Stalled links

| Option | Verdict |
|---|---|
| A shorter timeout for pings | A starved peer would lose its links, and the handshakes would add to its load. Rejected on paper. |
| Closing a link after two retransmission timeouts | An outage of 2 s would cost 20,000 handshakes. Rejected on paper. |
| Reporting it as disconnected, and keeping it | Chosen. |

## Measurements

`scripts/site_outage.py --members 61 --recovery-s 12`, with three cores per site, on a shared machine and without link-time optimization. The leaders need 820 links after a return.

| A cut of 14 s; two cycles each | Connections in the first 4 s of a return | Dials per second during the cut | Worst p99 after each return |
|---|---|---|---|
| Before | 9,700; 9,400 | 3,300 | 3.0; 3.3 s |
| Paced dials | 3,100; 3,500 | 700 | 2.8; 2.0 s |
| Also stalled links | 3,700; 3,700 | 700 | 2.2; 4.1 s |

Fewer connections alone do not bring the p99 under 2 s. The returning members' duties and retries remain.
