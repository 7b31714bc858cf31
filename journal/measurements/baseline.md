# The baseline

**Commit `6442435`** is the baseline: the first commit with the benchmark script, and it carries the main job at full size.
Later versions are measured against it in [one-machine-speed.md](one-machine-speed.md).

Machine: a Firecracker VM with 32 vCPUs (AMD EPYC, family 25, no AVX-512), 125 GiB, Linux 6.18 and ext4 on a virtual disk.
Network: 300 members as 750 node processes and a ledger with 30-second blocks; fsync, signatures and TLS on.
Each column is one run on a fresh network. `ecdf7f8` is main after the work on speed.

## Load

```sh
cargo build --release -p kupari
scripts/benchmark.sh --rate 6000 --duration 60s --json
```

| | `6442435` | `ecdf7f8` |
|---|---|---|
| Saved, once and in order | 360,000 of 360,000 | 360,000 of 360,000 |
| Settled balances equal the clients' sums | yes; no violation | yes; no violation |
| Finality p50 / p99 / max | 502 / 941 / 1,550 ms | 294 / 695 / 1,165 ms |
| p99 by 10-second window | 1,084, 788, 821, 820, 938, 797 ms | 878, 424, 427, 425, 408, 409 ms |
| Worst payer's p99 | 1,240 ms | 1,069 ms |
| Cores: nodes and ledger; benchmark | 20.3; 0.9 | 22.8; 0.7 |
| Memory: median node; largest node; all processes | 19 MB; 34 MB; 17.1 GB | 24 MB; 42 MB; 20.9 GB |
| Disk at the end | 8.9 GB | 8.8 GB |

The columns come from different VMs of that type. On others, shorter runs of the baseline had a p99 from 617 to 1,330 ms.

## Killing the aggregators, then every process

```sh
cat > /tmp/faults.json <<'END'
[{"at_ms": 10000, "action": "kill_aggregators"},
 {"at_ms": 20000, "action": "kill_all"},
 {"at_ms": 22000, "action": "restart_all"}]
END
scripts/benchmark.sh --rate 6000 --duration 45s --faults /tmp/faults.json --json
```

`kill_all` sends SIGKILL to all nodes and the ledger. The load continues throughout, and clients retry with the same ids.

| | `6442435` | `ecdf7f8` |
|---|---|---|
| Saved, once and in order | 270,000 of 270,000 | 270,000 of 270,000 |
| Settled balances equal the clients' sums | yes; no violation | yes; no violation |
| p99 by 10-second window | 918, **814**, 10,660, 3,789, 846 ms | 471, **555**, 6,883, 857, 462 ms |
| Payments of offline members; p99 from their return | 62,325; 10,986 ms | 31,778; 7,568 ms |
| Cores | 18.8 | 20.9 |
| Memory: median node; all processes | 28 MB; 22.5 GB | 31 MB; 24.2 GB |

The aggregators die at the start of the bold window. The third window holds the restart, in which 300 leaders open some
45,000 TLS links. Both fault runs shared the machine with an idle network that was waiting for its settlement, so
their latencies are upper bounds.
