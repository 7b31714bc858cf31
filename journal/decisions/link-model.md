# Links in the simulator

## The problem

The simulator gave every message an independent delay, so nothing queued, and no seed could show the
[collapse on uneven links](uneven-links.md). A first model with one queue per node had also misled: it missed the tails on thin links, and
said that keeping early shards was the whole remedy. A model had to match real measurements before it could be trusted.

## The model

- Each host runs the nodes' own send scheduler, with its pings.
- Each connection has a socket buffer and a congestion window that is reset when idle. A loss delays everything behind it by a round
  trip, or by a retransmission timeout if it is the last packet.
- Machines, paths and sites have drop-tail queues. Two members share a machine, as in the real runs.

Packets are not simulated one by one, and computation takes no time.

One constant is fitted: the length of a queue. With 200 ms, Thin had no tail (p99 782 ms). With 64 ms, the last row below collapsed (9.2 s).
It is 90 ms, so those two rows are no independent evidence. The real emulator queues 50 ms, but its senders pace their packets.

## Against real machines

Both columns ran the logic of release 0.1.0 with experimental switches that are told each member's site: 300 members, 6,000 payments/s, one run each.
Figures are the range of the p99 over 10 s windows. [Many machines](../measurements/many-machines-figures.md#on-uneven-networks) defines the networks.

| Network | Switches | Real | Model |
|---|---|---|---|
| Uniform | None, whole run | 0.60 s | 0.46 s |
| Far | None, whole run | 1.94 s | 1.98 s |
| Bursts at 100 Mbit/s | None, whole run | 2.8 s | **0.6 s** |
| Thin | None | 3.5 to 18 s | 0.9 to 3.8 s |
| | Unexpected aggregators may use relays | 5.6 to 11 s | 0.9 to 3.9 s |
| | Relays serve their own site | 0.55 to 1.1 s | 0.49 to 0.57 s |
| | Repair from the own site | 0.78 to 1.4 s | 0.49 to 2.3 s |
| | All three | 0.57 to 0.63 s | 0.49 to 0.62 s |
| Far and thin | None, whole run | 49 s | 29 s |
| | Peak of cut replies in that run | 190 MB/s | 174 MB/s |
| | Early shards are kept | 4.1 to 55 s | **1.0 to 1.4 s** |
| | Relays serve their own site | 24 to 63 s | 7.5 to 33 s |
| | That, and repair from the own site | 0.86 to 1.7 s | 0.86 to 1.3 s |
| | Both, and no turns for the far site | 0.87 to 0.93 s | 0.85 to 1.3 s |

The model has the collapse, its cause and its remedy. Its tails on Thin are too short, and it is wrong in the two bold rows. A likely
reason is CPU time, which is missing from the model and ran out on the real machines in bursts. That was not confirmed. So a failure in the model
is worth investigating, but a pass proves nothing about real machines.

## What the seeds found

- After congestion, complaints about late shards had moved members to relays beyond the long link, which kept that link full. A member now
  withdraws its complaint when the shards arrive.
- The first drain check failed while a Byzantine member flooded a thin link, which no receiver can prevent. The check now stops those members first.
