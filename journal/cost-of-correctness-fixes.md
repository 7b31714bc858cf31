# What the fixes for lost and wrong payments cost at peak load

The fixes add a write per commit, a second copy of each remittance at its payee, and a few periodic messages. Each bug's entry has its other costs.

`scripts/benchmark.sh --rate 6000 --duration 30s --calls repeated` ran on one VM with 32 cores, with 300 members, alternating between 7c15b4f and f8bbee4.
Every run saved and settled all 180,000 payments without a violation.

| Round | Build | p50, ms | p99, ms | Cores | Time that the vCPUs waited for the host, s |
|---|---|---|---|---|---|
| 1 | 7c15b4f | 427 | 915 | 22.8 | 5 |
| 1 | f8bbee4 | 518 | 814 | 21.1 | 63 |
| 2 | 7c15b4f | 391 | 780 | 22.5 | 8 |
| 2 | f8bbee4 | 383 | 641 | 23.1 | 1 |
| 3 | 7c15b4f | 399 | 686 | 22.3 | 588 |
| 3 | f8bbee4 | 1,345 | 2,422 | 18.6 | 1,023 |

The last run misses 2 s. It got four cores fewer while the host was contended, which is the likely cause, but was not repeated. The waiting time covers a
whole run, with start-up and settlement. No fix was measured alone, and those after f8bbee4 are not included.
