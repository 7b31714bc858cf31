# Figures on one machine, from version 0.1.0 to header format 3

**Finality** runs from a payment's scheduled time until a client of the payee sees `payment.received`. The load is open loop,
with fsync, signature checks and TLS on, and every run [checks every payment](../../internals/benchmark.md#what-the-checker-checks). No run on this
page had a violation. [Many machines](../../internals/many-machines.md) has its own page. The journal has the [exact builds](measurements-0.1.0.md)
of the figures for version 0.1.0.

The machine is a VM with 32 vCPUs (AMD EPYC; for version 0.1.0, family 25, model 1, without AVX-512), 125 GiB and ext4 on a virtual disk, on a shared host. It
runs all nodes, the ledger and the benchmark. Unless stated, a run is on a fresh network of 300 members as 750
processes, at 6,000 payments/s of uneven traffic. No figure excludes a run's first seconds. **Steal** is the CPU time that the host
withheld during the load, in cores, from `/proc/stat`. More than about one core can double the p99.

The figures under [At peak load](#at-peak-load) for 300 members are of this version. The others predate header format 3, which costs more CPU time at high rates. With
[pipelining](../../internals/protocol.md#pace), the p99 on this machine was [1.8 to 4.8 s](cost-per-bundle.md#the-retry-storm) at 6,000 payments/s, and 13 to 14 s at 60,000.

## At peak load

```sh
cargo build --release -p kupari
UP_ARGUMENTS='--block-interval 5s' scripts/benchmark.sh --rate 6000 --duration 20s
```

Each run saved and settled every payment. The first two rows alternated. This version used 31 GB of memory, and the previous release 27.

| Network | p50, ms | p99, ms | Worst 10 s window's p99, ms | Cores |
|---|---|---|---|---|
| 300 members, three runs | 507, 467, 482 | 771, 680, 716 | 803, 680, 731 | 23.4, 23.5, 23.2 |
| The same on the previous release, 70bcbd7 | 496, 457, 415 | 872, 671, 639 | 911, 685, 688 | 22.4, 22.6, 23.0 |
| `MEMBERS=400`, which is 1,000 nodes, one run of 30 s on commit c02c006 with `--calls repeated` | 1,281 | 2,750 | 2,983 | 22.5 |

**A p99 under 2 s needs the cores.** With 7 to 9 of the 32 vCPUs lost as steal time, version 0.1.0 had a p99 of 1.9 to 3.7 s in six runs of 10 to 20 s.

A devnet on one machine sends bundles directly. The [relays](../../internals/many-machines.md#how-bundles-travel) that nodes use by default
(`UP_ARGUMENTS='--max-direct-bytes 900000'`) save uplink capacity, and cost time on shared cores. With them, one run of 20 s on version 0.1.0 had a p50
of 409 ms and a p99 of 1,065 ms (steal 0.3). One of 15 s at 100,000/s had a p99 of 6,382 ms (steal 3.5).

## Under faults

Each figure is one run of 20 s with `--no-settle` and `--faults FILE`, measured on version 0.1.0 with steal under one core. Payments to or from
a member that stays offline are not in the figures.

| Case | p99 |
|---|---|
| 20 members killed, the aggregators first | 690 ms in the worst 10 s window |
| 99 members paused | 495 ms |

Other pages have the figures for [Byzantine members](../../docs/byzantine.md#measured-finality), a [failover](../../internals/recovery.md#timing-a-failover), and
[memory, disk, catch-up and settlement over an hour](one-hour.md). These are the two fault schedules:

```sh
echo '[{"at_ms": 11000, "action": "kill_aggregators", "count": 20}]' > kill.json
echo "[{\"at_ms\": 5000, \"action\": \"pause\", \"nodes\": [$(seq -s, 2 3 296)]}]" > pause.json
```

## Finality against load

![p50 and p99 finality against the offered rate](latency-against-load.svg)

| `--rate` | 2 | 100 | 1,000 | 6,000 | 20,000 | 40,000 | 60,000 | 80,000 | 100,000 | 120,000 |
|---|---|---|---|---|---|---|---|---|---|---|
| p50, ms | 84 | 166 | 216 | 321 | 435 | 582 | 689 | 1,125 | 1,180 | 1,632 |
| p99, ms | 246 | 345 | 312 | 451 | 627 | 1,432 | 1,109 | 2,328 | 2,359 | 4,490 |
| Cores | 4.4 | 13.8 | 18.2 | 21.4 | 22.2 | 21.4 | 21.4 | 22.2 | 22.8 | 23.5 |
| Steal | 0.0 | 0.1 | 0.2 | 0.1 | 0.6 | 0.4 | 0.6 | 1.0 | 0.9 | 0.4 |

These runs were measured on version 0.1.0. They followed each other on one network, for 8 s each. The benchmark used up to 2 more cores.

### Highest rate

These runs of 15 s were measured on version 0.1.0, and saved every payment.

| `--rate` | p50, ms | p99, ms | Steal |
|---|---|---|---|
| 60,000 | 697 | 1,068 | 0.7 |
| 80,000 | 806, 904 | 1,275, 1,777 | 0.3, 1.6 |
| 100,000 | 1,417, 1,884, 2,085 | 3,352, 7,334, 7,800 | 1.4, 0.5, 0.7 |
| 100,000, on the last build before the release | 842, 1,143, 1,635 | 1,464, 2,000, 3,908 | 0.1, 0.7, 2.7 |
| 100,000, after 20 s at 6,000/s | 996, 781, 913 | 2,299, 1,214, 2,616 | 0.0 |
| 100,000, for 10 s, while profiled | 1,013 | 1,904 | 0.6 |
| 120,000 | 1,555 | 3,433 | 1.0 |
| 140,000 | 1,956 | 9,056 | 0.6 |

## Other workloads and sizes

Each is one run of 10 s, measured on version 0.1.0. The first four followed each other on one network.

| Case | p50, ms | p99, ms | Cores |
|---|---|---|---|
| `--workload dominant-payee` | 342 | 683 | 20.6 |
| `--workload long-references` | 341 | 764 | 20.7 |
| `--calls single` | 324 | 653 | 21.1 |
| `--calls bulk` | 331 | 512 | 20.9 |
| `MEMBERS=10`, `--rate 5` | 11 | 18 | 0.2 |
| `MEMBERS=10` | 24 | 34 | 7.1 |
| `MEMBERS=100` | 99 | 201 | 16.3 |

These are runs of 20 s with `--no-settle`, also on version 0.1.0. Steal was under one core unless stated.

| Case | p99, ms |
|---|---|
| The default workload | 561, 578, 585 |
| `--workload dominant-payer` | 705 (steal 1.4) |
| `--workload bursts` | 791 |
| `--workload chains`, `UP_ARGUMENTS='--deposit 50000'` | 639 |
| `MEMBERS=400`, which is 1,000 nodes | 933 (steal 1.2), 1,349 |

With `MEMBERS=1000` and `UP_ARGUMENTS='--replicas 1'`, version 0.1.0 had a p50 of 4,438 ms and a p99 of 7,136 ms on 23.8 cores.
1,000 members have 500,000 TLS links. They take about a minute of all 32 cores to become ready, and 68 GB under load.

## What limits it

Under load the network runs in cycles: one bundle, one certificate, two syncs per node. A payment waits up to one cycle to enter a batch
and one more to be saved, so the p90 is a little over two cycles, and single slow cycles set the p99. At 300 members an aggregator
leaves 200 ms between bundles, or two rounds if that is less. At 6,000/s a bundle holds about 220 batches, and every member verifies every one.

The table groups 5 s of `perf record -a` on version 0.1.0 by symbol name, the benchmark included. The profiled run at 6,000/s had a p99 of 610 ms.

| Cores | 6,000/s | 100,000/s | Grows with |
|---|---|---|---|
| Ed25519 | 6.6 | 3.1 | members x batches |
| Kernel: wake-ups, sockets, disk | 4.6 | 6.0 | nodes x cycles; payments |
| Protocol, state, encoding and the rest | 3.3 | 7.2 | nodes x batches; nodes x payments |
| BLS | 3.2 | 1.3 | members x cycles |
| Allocator and libc | 1.8 | 3.5 | nodes x batches; nodes x payments |
| Tokio, TLS and HTTP | 1.6 | 3.1 | messages |
| SHA-256 | 1.0 | 1.5 | nodes x batches |
| Idle: the interval, the aggregator's serial steps and uneven run queues | 10.2 | 6.6 | |

At 6,000/s a cycle costs about 4.2 core-seconds, nearly half of it signature work inside the two libraries. A longer interval
[saves cores and costs latency](one-machine-speed.md#where-to-pause), so lowering both takes less CPU time
per cycle, not another schedule. The build includes an AVX-512 backend for Ed25519, which this machine cannot use.

## Other systems

Both were measured for this project with 300 members on one machine. Both are research prototypes that do a different job, so these figures
compare designs at this committee size on shared cores, not deployments with one machine per member.

| System | Result | Conditions |
|---|---|---|
| Kupari 0.1.0 | 6,000/s, p50 0.3 s, p99 0.6 s, 21 cores, 22 GB | 750 processes, fsync, TLS, HTTP clients. It orders payments only per payer. |
| [FastPay](https://github.com/novifinancial/fastpay) `db39bb0` | 3.8-4.6 payments/s on 8 cores (6 runs); 16-19/s on 32 by extrapolation. One payment on an idle committee is certified in 43-51 ms. | No disk and no TLS. It neither batches nor aggregates signatures, so every authority checks 201 signatures per payment. It is designed for small committees and scales by sharding each authority. |
| [Bluestreak](https://github.com/iotaledger/starfish) `69cd889` | 6,000/s, p50 5.8-6.3 s, p99 8.7-10.3 s, 32 cores, 48-49 GiB (3 runs) | It gives a total order, which is a stronger guarantee. No fsync; transactions are generated inside the validators and are not signed or executed. Its timeout and thread count were tuned in its favour. |
