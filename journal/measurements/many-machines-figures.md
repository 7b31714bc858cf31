# Figures on 150 machines, of releases before version 8

## On uneven networks

| Network | Between the first two of three equal sites | Between the third and each of the others |
|---|---|---|
| Uniform | 80 ms round trip | The same |
| Thin | 80 ms | 80 ms, and each machine sends at most 15 Mbit/s |
| Far | 80 ms | 180 ms, up to 30 ms of jitter, and 0.5% loss |
| Far and thin | 80 ms | Far, with the limit of Thin |
| Capped | 80 ms, and each machine has 100 Mbit/s in all | The same |

These runs have default settings and 300 members on the 150 two-core machines [below](#measured), with four load workers and 30 s blocks.
Each run is `kupari bench --rate 6000 --duration 60s --no-settle`. Every payment was saved, with no violation. Times are in milliseconds.
On Uniform, Thin and Far, the first run began just as the links changed. The rows from Capped on, and the first two disturbances, are from
[builds with other link timers](cost-of-fault-handling.md).

| Network | Load | p50 | p99 |
|---|---|---|---|
| Uniform | `--calls repeated` | 373, 407, 381 | 542, 795, 750 |
| Thin | | 392 | 652 |
| Far | | 518 | 1,192 |
| Far and thin | | 509, 523, 526 | 998, 958, 939 |
| Capped | All payers send 10 times as much for 2 s of every 20 s | 572, 586, 641 | 1,558, 1,462, 1,218 |
| | The busiest payer sends 10 times its own rate in those bursts | 492, 552, 490 | 1,040, 1,181, 1,162 |
| | It alone sends the network's whole burst, 54,000/s more | 886 | **4,570** |
| Six sites of 10 to 120 members, 20 to 300 ms apart, some thin or lossy; an earlier build | | 428, 405 | 993, 921 |

Three disturbances were run once each:

- With 30 one-node members limited to 2 Mbit/s each for 38 s, payments among the others had a p99 of 513 ms. All 30 reported `overloaded`. Over the 60 s,
  their outgoing payments had a p50 of 1.6 s and a p99 of 21 s, and their incoming ones 4.6 s and 26 s. The p99 was normal about 6 s after the limit ended.
- On Far and thin, the third site was cut off for 12 s. The p99 was 3.6 s about 6 s after its return, and 1.3 s after 8 s.
- On Uniform, all 150 machines lost power, but not the ledger's, and their nodes were started again within 3 s. Every payment was saved once. Payments
  resumed about 6 s after the loss, the slowest took 10.4 s, and the p99 was normal after about 20 s.

The journal has the [remaining limits](../decisions/uneven-links.md#the-remaining-limits).

## Measured

At commit 203c26d: 300 members on 750 nodes, on 150 virtual machines with 2 cores each (Linux with BBR), in three sites with emulated
80 ms round trips and an MTU of 1,500. The ledger, which makes a block every 5 s, and six 4-core load workers are 1 to 3 ms from
every node. The clock error was under 7 ms. Traffic crosses tunnels that use the machines' cores and carry a few hundred Mbit/s,
and processors differ by up to a factor of 2. The workload is `uneven` unless stated. Every run saved every payment with no
violation. Times are in milliseconds, one value per run.

### At 6,000 payments/s

Runs of 20 s with `--no-settle`.

| Case | p50 | p99 | Worst window p99 |
|---|---|---|---|
| With 1% loss between sites | 390, 403, 396 | 732, 852, 772 | 783, 986, 831 |
| With 100 Mbit/s per machine, which two members share | 538, 483, 467 | 846, 857, 761 | 851, 862, 884 |
| 400 members on 1,000 nodes, just after their start | 518 | 1,028 | 1,840 |

A cycle takes about 235 ms, of which 160 are four one-way trips. A payment waits half a cycle and then takes a whole one.

### Highest rate

Runs of 12 s with `--no-settle`; longer ones were not measured. Bold marks the highest rate whose three runs all met a p99 of 2 s.
The second setup has twice the cores on the hosts and the load machines, and an MTU of 60,000, at which the tunnels are several
times faster. Cores and MTU were not varied separately.

| 150 machines | Workload | Rate | p50 | p99 |
|---|---|---|---|---|
| 2 cores, MTU 1,500 | `uneven` | **140,000/s** | 629, 580, 626 | 1,365, 1,250, 1,387 |
| | | 160,000/s | 1,023, 654, 683 | 5,336, 1,413, 1,514 |
| | | 180,000/s | 765, 723, 695 | 1,707, 1,621, 7,215 |
| | `uniform` | **220,000/s** | 738, 884, 699 | 1,461, 1,675, 1,273 |
| | | 260,000/s | 974, 865, 1,221 | 1,930, 1,660, 2,432 |
| | | 300,000/s | 910, 1,210, 948 | 1,802, 2,704, 1,784 |
| 4 cores, MTU 60,000 | `uneven` | 260,000/s | 508 | 1,086 |
| | | **360,000/s** | 561, 550, 603 | 1,194, 1,177, 1,401 |
| | | 600,000/s | 625 | 8,836 |
| | `uniform` | 500,000/s | 567 | 1,115 |
| | | 700,000/s | 653 | 1,139 |
| | | **800,000/s**, the highest tried | 746, 808, 717 | 1,237, 1,349, 1,145 |

With `uneven`, the limit is the busiest payer, which sends 16% of all payments and gets at most 32,768 of them into a cycle. Its
host also sends the most, mainly the JSON of its own API: 68 MB/s at 600,000/s, against a mean of 17. In that run its leader used
1.3 cores and the mean host was 66% idle. With `uniform`, every member receives, verifies, replicates and syncs every payment, so
the cycle grows with the rate, and the limit follows the machines' cores and links. The journal has the
[evidence](many-machines.md#the-final-series) and the [remaining options](throughput.md#not-built).

### Faults

At 6,000 payments/s for 30 to 100 s, with settlement checked. The figures are the p99 of the worst 10-second window: over all
payments, and over those between members that the fault did not touch. A payment of a member that is down counts from its
scheduled time, so the first figure is about the length of the outage.

| Fault | All payments | Untouched members |
|---|---|---|
| Power loss on 6 random machines, back after about 13 s | 6,265, 4,075, 4,236 | 821, 1,110, 940 |
| Power loss on all machines and the ledger's, back after 5 to 9 s | 11,234, 12,241, 15,836 | |
| 2 machines destroyed, and replaced empty after about 45 and 92 s (two runs) | 1,197, 2,633 | 672, 845 |
| One site of 100 members cut off for 20 s, each site in turn | 23,045, 22,630, 22,744 | 2,735, 1,124, 1,689 |
| All disks limited to 60 operations/s, which five nodes share | 2,498, 2,329, 2,142 | |
| Each machine's clock stepped by up to 60 s either way | 820, 900, 896 | |
| A double spend by 99 cheaters, with the 201 honest members split 101 to 100 for 20 s | 22,584, 22,526, 23,673 | |

The honest members of the last row ran their 503 nodes on 102 machines in two sites, and the cheaters on the ledger's. In each
run the two payments got 200 and 199 of the 200 endorsements that one needs, and the payer was slashed within 11 s of the
partition's end.

Three more runs with destroyed machines, and the rates on 102 machines and on one core, are of [earlier builds](many-machines.md).

## Sizing for a firm

Per node, over 15 s at 6,000 payments/s across the network, on an earlier build than the figures above. Any node may lead, so
size each as a leader.

| | Leader: median, largest | Follower: median, largest | Provide |
|---|---|---|---|
| Cores | 0.06, 0.16 | 0.01, 0.02 | 1, or 2 for a firm that sends over 10,000 payments/s |
| Peak resident memory | 46 MiB, 51 MiB | 24 MiB, 30 MiB | 1 GB, for catch-up and the page cache |
| Mean sent | 2.4, 19.5 Mbit/s | 0.02, 0.02 Mbit/s | 100 Mbit/s, for bursts as a relay or aggregator |
| Mean received | 2.4, 3.4 Mbit/s | 1.2, 3.5 Mbit/s | 100 Mbit/s |
| Disk writes | 0.2, 0.7 MB/s | 0.2, 0.7 MB/s | An SSD that honors `fdatasync` |
| History per day, if the peak lasted all day | 0.55, 10.5 GB | 0.53, 10.4 GB | See [archiving](../../docs/storage.md); the indexes come on top |

Traffic includes a leader's replication to its followers and the API. History follows the firm's own payments.
