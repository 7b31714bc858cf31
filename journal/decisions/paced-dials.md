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
With the protocol's rules for rejoining members as well, two returns after a cut had 1.1 and 0.9 s, and two after a power loss 0.8 and 1.0 s. The beginning of those outages had 2.0, 2.4, 0.7 and 1.9 s.

A first start of 100 members on nine cores took 16.5, 14.0 and 14.3 s, against 18.1, 16.7 and 14.0 s before. A restart of everything took 11.8, 10.3 and 13.3 s, against 15.7, 15.1 and 14.6 s.

On 100 machines, the return of 99 of 300 members opened 60,000 connections in 4 s instead of 174,000, and the p99 was 3 to 5 s instead of 10 s. The logs showed
[needless handovers](../bugs/links/dead-passive-links-count-as-an-uplink.md). The machines were also saturated, so a leader with a quorum now retries at half the rate. Neither change has been measured at that size.
With 61 members on a busier machine, whose p99 was 1.3 and 0.9 s without a fault, the returns had 2.8 and 1.6 s with both changes, and 1.2 and 1.5 s without. The 2.8 s began before the return.

## What did not help

**Rolling restarts.** With 40 members and three firms per second, 60 restarts opened 8,000 connections before and 7,400 to 7,900 after the pacing. Most are needed: each of the 48 new leaders gets a link from every leader and follower.
The commit "Leave a new link to the node that became active later" delayed the dials that race with a new leader's. It opened 7,100 to 7,700, and the p99 varied more between runs than between builds, so it was reverted.

**Fewer packets without a fault.** With 31 members, a member sent 520 segments per second to peers, 150 to siblings and 59 to clients. 42% of those to peers were TCP's own acknowledgements, one per message, because the messages on a
link are further apart than a delayed acknowledgement waits. A leader made one `writev` per link and step, and no read that failed. Pings and their answers are about 35 of a leader's 250 messages per second
at 300 members, by estimate. So only fewer messages can save much, and the transport was left as it is.
