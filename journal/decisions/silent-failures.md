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

## Passive links

That step is now built, for all followers, because any of a trio's may win the election. It applies only if every quorum is at least 20 ms away, so 750 nodes on one machine have no more links than before.
Passive links are not surveyed or swept: a sweep of 180,000 links after a failure would take each machine about a second, by estimate.

| Three of 100 machines cut off, on five unequal sites; one run each | From the failed probe until a pair's follower leads | Worst window p99 |
|---|---|---|
| Without passive links | 4.4 s | 7.5 s |
| With them | 0.7 s | 6.6 s |
| With them, on a later build whose interval was 400 ms after a [false signal](congestion.md#the-signal) | 0.4 to 1.1 s, and 6 to 50 ms for trios | 3.9 s |

The first two times are those of the second busiest payer, whose machine then ran six leaders. A leader's machine had about 4,700 sockets, and was 84% idle without load.

Followers first spread their dials over 30 s. A load that began right after the start then had windows of 1.9, 1.6, 5.8, 3.4 and 0.6 s, whereas one without passive links began with 0.9 s on other machines.
The dials are the likely cause, so they now take five minutes. That was not measured, and a failure in those minutes gains less.

**The target of 2 s is still missed, and the handshakes were not the only cause.** A new leader has missed about a second of bundles, and a cut for those is several times their size. In the last run, its first request went to a
peer that was taking over too. The second was answered after 1.0 s, and the next request followed 1.6 s later, presumably after the verification. Near peers keep the latest 32 bundles in compact form, so
sending those with their certificates would be about a fifth of the bytes. That was not built.

## The catch-up

In the simulator, a trio's takeover cost under a second without any change, so the question for 100 machines was what it lacks. Debug logs and profiles of the machines that got the new leaders showed this loop:

1. **Packets take the cores.** Each new leader exchanged about 40 packets with every member: witness rounds, greetings, three pings each way, a sweep and link reports. Three of them took a two-core machine
   from 60% idle to none for 4 to 8 s. In the first second, about two thirds of the time went to the kernel and the tunnel. The packet count is derived from the code, and was not captured.
2. **Repair credit took the busy receiver for a queue.** An update of 360 KB from the same site took 0.5 to 5 s. The leader asked two or three further peers meanwhile, and verified each answer.
3. **The first update came too early.** It lacked the bundles in flight, whose shards had gone to the old leader. The second then repeated all that had arrived since.
4. **The leader declared its link overloaded,** and got no shards for 2 s, twice. It also left the working aggregator, whose certificates it could not apply.

The [rules](../../internals/uneven-links.md#catch-up-after-a-takeover) address the last three. For the first, a link that has been passive needs no confirming pings, the dead links of a new leader cause no sweep, and
the link to a replaced leader turns passive. Followers now dial quickly while their member is idle, because a failure in a network's first five minutes found few passive links.

**Packing the update was not enough.** It shrank one of 826 batches from 569 to 211 KB. With that, and a second request right after the first, three runs had worst windows of 5.1, 2.1 and 6.1 s. Sending the bundles in the shards' compact form
would halve it again, but needs the exact cut of the request to decode, and fails on a fork.

With all the changes, three takeovers had windows of 1.5, 1.7 and 1.8 s, but the [return of the machines](../measurements/congestion-and-failover.md#the-probe-and-the-new-catch-up) once cost 2.7 s.

## A pair's takeover, timed

Ten members ran in three sites 80 ms apart on one machine, and a pair's leader was stopped and all its packets dropped. Its follower's probe failed after 0.44 s, and it led after 0.62 s. The firm's p99 was 1.1 s.
If a message had been late 3 s earlier, the probes were suspended: it led after 1.17 s, and the p99 was 1.8 s. Each case ran once.

In that second case, a follower without a client's call waited 5 s, because only a failed probe showed that work was waiting. It now probes again at the election timeout, unless it has spare CPU time
and claims at once (`pair_under_load_replaces_a_dead_machine_without_a_client_while_probes_are_suspended`).
