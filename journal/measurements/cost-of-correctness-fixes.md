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
whole run, with start-up and settlement. No fix was measured alone.

## Data version 6

The same method, alternating between 7c15b4f and c02c006. Every run saved and settled all payments without a violation.

| Build | p50, ms | p99, ms | Cores |
|---|---|---|---|
| 7c15b4f | 468, 526, 581 | 902, 982, 1,221 | 22.2, 20.4, 19.5 |
| c02c006 | 492, 485, 462 | 788, 925, 1,172 | 22.0, 21.5, 21.9 |

The ranges overlap, so these runs show no cost. c02c006 also ran each of these once, on the same otherwise idle VM, without a violation:

- **1,000 nodes** had a p99 of 2.75 s. Version 0.1.0 had 0.9 and 1.3 s in shorter runs on another day; 7c15b4f was not run beside it.
- **99 Byzantine members** for 120 s: all 720,000 payments were saved and settled, with a p99 of 6.5 s.
- **The short soak test** (`--absence 2m --return-duration 1m`): 1,170,000 payments were saved with 20 members offline, with a p99 of 1.43 s.
  Three returning members had caught up within 5.2 s, and one node settled the exact balances of all 300.

The full hour ran on 524dd70 beside builds that left it 8 to 21 cores. It saved all 23,130,000 payments, with a p99 of minutes at times. The machine
was shut down before its settlement was read, so that run shows nothing about settlement.

[The full hour](one-hour.md) then ran on 59340fe, with the builds and tests confined to eight cores, and one node settled it exactly. Against
[version 0.1.0](measurements-0.1.0.md#one-hour), the p99 rose from 574 to 918 ms, a median node's memory by 6 MB and the disk by 2.4 GB, and a returning member pays about 2 s later.
Neither machine was idle, and bundles travelled differently, so the difference in finality is not attributable to the fixes.

## Data version 7

The short soak test ran once on e9d3d75, on an otherwise idle VM, without a violation. It saved 1,170,000 payments with a p99 of 1.36 s on 21 cores.
The returning members had caught up within 6.0 s, and one node settled the exact balances of all 300.
