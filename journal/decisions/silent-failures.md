# A machine that fails without closing its connections

## The problem

When three of 100 machines vanished, the worst window had a p99 of 2.6 s. The siblings waited 1 s, because silence cannot tell a dead machine from a starved process.

## Detection

| Option | Verdict |
|---|---|
| A shorter election timeout | A stall of 400 ms would cause a failover, whose handshakes add to an overload. Rejected on paper. |
| `TCP_USER_TIMEOUT` | It fires only at a retransmission timer, and closes a link that is merely congested. Rejected on paper. |
| New TCP connections to the sibling, 25 ms apart | Chosen. A kernel answers for a starved or paused process, so CPU overload and slow disks cannot fail a probe. |

A probe starts after 250 ms of silence, and takes 200 ms. On 100 machines, trios had a new leader 50 to 220 ms after the first probe failed, and a pair's leader that lost its follower wrote alone
after about 0.5 s. Three runs with a congested site had one failover, one and none. In a fourth, which [collapsed](congestion.md), 8 probes failed among 72 failovers.

## What remains is the handshakes

A follower has no links to other members. Each new leader dialed all 750 nodes, and started a thread for each name lookup. It now dials the known leaders first, and resolves each host once. It also
keeps its round trips from before it led: a pair's new leader had asked two distant peers for cuts, which took 2.3 and 4.4 s.

| Three machines cut off for 10 s, on five unequal sites; one run each | Worst window p99 |
|---|---|
| Probes alone | 4,578; 4,579 ms |
| Also leader hints and one lookup per host, on another cluster and with debug logs | 5,334 ms |
| Also the round trips, with pipelining and header format 3; the window before the fault had 2,330 ms | 2,873 ms |

These runs cut off the leader of the second busiest payer, which is a pair, and three new leaders then share one two-core machine. They are not comparable with the 2.6 s, which was on three equal sites,
and no run had the earlier build. **A failure does not yet cost its firm only a second.** A pair's follower needed 1.5 to 2.8 s for a quorum of links and its two rounds, and a trio's new leader about 1 s for its links. The hints
showed no gain in the one run that isolates them.

The remaining step is to keep one follower connected. That at least doubles the links, so it should depend on the distance to the quorum. It was not built.
