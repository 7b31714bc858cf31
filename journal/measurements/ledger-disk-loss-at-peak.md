# Losing the ledger's disk at peak load

300 members ran as 750 processes on one 32-core machine, with 5 s blocks: `scripts/benchmark.sh --rate 6000 --duration 60s`. The two commits alternated.
Only bcdb2e5 had a fault: its ledger was wiped at 15 s and restarted at 18 s. Every run saved all 360,000 payments and settled exactly.

| Commit | p50, ms | p99, ms | Worst 10 s window, ms | CPU time, s | Wait for the host's CPUs, s |
|---|---|---|---|---|---|
| 70bcbd7 | 423, 429, 440 | 808, 975, 783 | 1,035, 1,277, 873 | 2,013, 2,070, 1,946 | 5, 11, 2 |
| bcdb2e5 | 580, 485, 563 | 1,546, 881, 1,273 | 1,744, 950, 1,499 | 2,003, 2,055, 2,004 | 136, 63, 132 |

The new commit was slower with equal CPU time, and its runs waited far longer for the host. These runs cannot separate the code, the fault and the host.
