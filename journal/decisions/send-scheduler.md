# The send scheduler, pings and forwarding

## The problem

On thin links the released build collapsed. A member that missed one bundle asked for a cut, and the reply queued ahead of
the next bundles, on its own connection and in the router that all of the node's connections share. More members then missed
bundles. Replies reached 190 MB/s across a network of 300 members, twice the live traffic.

Three other faults had the same root, that the transport knew nothing about a link beyond what the kernel said:

- A paused process, or a proxy that discarded data, stayed "connected" for ever, because its kernel answered keepalive probes.
- After an outage, TCP's retransmission backoff added up to 17 s.
- Nobody measured a link, so nothing could choose near peers.

## Options for keeping repair out of the way

| Option | Why it lost |
|---|---|
| Priorities between whole messages | A 4 MB reply that has started holds its link for 2 s at 15 Mbit/s. |
| Chunks and priorities, with `TCP_NOTSENT_LOWAT` | Needed, and kept. But it only orders one connection. The shared queue is in a router, where the node cannot reorder anything. |
| A fixed rate for repair | No one rate suits 2 Mbit/s and 1 Gbit/s, and a low one starves a member that is catching up. |
| A second connection per peer with a low-priority congestion controller | Doubles 45,000 connections, and such controllers are kernel modules that a firm may not have. |
| One window of unacknowledged repair for the whole node | 99 members that withhold acknowledgements hold the window. A near, fast peer also hides a far bottleneck. |
| A delay-based window per link, with a minimum | The minimum adds up: 299 links with one 8 KiB chunk each queue 1.3 s at 15 Mbit/s. |
| **Delay-based credit per link, and one rate of first flights per node** | Chosen. Only the last was built; the others were rejected on paper. |

A peer can fake a long path by delaying its first acknowledgements, and so hide the queue that its repair causes. The median
queueing delay over randomly sampled links is therefore a second signal. With 9 of 30 peers doing this, bundles waited at most 175 ms in the model below.

## Measurements

`scripts/repair-benchmark.sh`, as an unoptimized build, on a busy 32-core machine with BBR. Twenty real TLS links share a 15 Mbit/s uplink
with a 1 MiB queue and no other delay. Ten carry 4 MB of repair each. Three runs of 3,000 live messages:

| Repair is sent | Answered in 16 s | p50, ms | p99, ms | Repair, Mbit/s |
|---|---|---|---|---|
| Not at all | 3,000 | 6, 6, 6 | 14, 14, 14 | |
| In order with the live messages, as released | 1,650; 1,573; 1,699 | 926, 908, 762 | unanswered | 13.7, 14.2, 13.6 |
| In its own class | 3,000 | 46, 46, 50 | 90, 92, 100 | 12.3, 12.3, 12.4 |

So "never delays" is not literally true: a saturating transfer adds the target delay of 40 ms. A lower target would make repair back off
on the 30 ms of jitter of a long path.

The unit tests' model has the same uplink, 80 ms round trips and an unlimited queue. With 1, 10 and 299 links repairing, the slowest
bundle took 102, 114 and 137 ms, of which 20 ms is its own transmission, and repair got 94 to 99% of the spare capacity.

## Pings

[transport.md](transport.md) rejected heartbeats, at two cores for 300 members on one machine. The first version pinged every silent link
after 3 s, at an estimated 0.7 cores. That estimate was wrong. It left out that jitter on a busy machine asks for further samples, and that
each ping wakes two processes. Together with the other changes since 0.1.0, 300 members on one machine took a third more CPU time per bundle, and their
p50 rose from 335 to 520 ms.

A leader now samples ten links per second, and sweeps all of them when three pings are overdue or five round trips have changed. In the unit
tests' model it sends 13 pings per second instead of 100 or more. A third of the links are still found dead within 8 s, or
longer within 10 s. The price is that one idle link can be dead for 34 s unnoticed. Silence is counted in ticks of the node's own thread, so a node that was paused does not close
all its links when it resumes.

Behind a proxy that discards its old connections, a member of a four-member network paid again after 5.4 s (peer links) and 3.4 s (sibling
links), in one run each. Before, it never did.

## Members without a link

Details now travel through three random carriers, encrypted with X25519 on the members' existing Ed25519 keys. Routing tables would avoid
the copies, but a member can lie in them, and random choice needs no state. The price is that details for a payee that is merely offline are
sent three times in vain. There is no forward secrecy, which would need a round trip before the first payment.

## Wrong guesses

- Forwarding first skipped members in the deny file. But the devnet makes its partitions with that file, and a denied member's payments
  arrive anyway, so withholding their details only hurt the payee.
- Delivering the details was not enough. A payee without a link to the payer may have none to the aggregator either, and learned of the
  certificate only by gossip. It now polls its peers after such details arrive.
- When two nodes dial each other, the lower one refuses the other's dial while its own is in progress. Behind a firewall that accepts and never answers, its own
  was always in progress, so the higher member never got in. The test of forwarding had hidden the two lowest members, and missed this.
- Fixed timeouts made an overload feed itself. With about 14 cores, 750 nodes never finished starting: handshakes and pings timed out, and each
  timeout cost a handshake. The timers now stretch with the lateness of the node's own tick, which an outage does not affect. A limit on concurrent dials
  was rejected on paper, because 64 at a time would add 2 s to every failover at 80 ms round trips.
  With this and a backoff in elections and claims, 100 members on two shared cores were ready in 33 s. Before, they were not ready in 70 s, and
  release 0.1.0 takes 18 s. These are single runs on a busy machine, and the two changes were not measured apart.
