# One hour at peak load

```sh
cargo build --release -p kupari
scripts/soak.sh /var/tmp/hour --catch-up-timeout 10m   # 70 minutes, 45 GB of disk, 35 GB of memory
```

This is one [soak test](../../internals/benchmark.md#soak-test) in real time, measured on commit 59340fe (data version 6) like every figure on this page:
300 members as 750 processes, 6,000 payments/s of uneven traffic, and 30-second blocks. After 15 s, 20 members were killed for good, and three
more for an hour. The load lasted 64 minutes. Then every node but one was killed, and a Byzantine member attacked the ledger.

**All 23,130,000 payments were saved with no violation, and the ledger's settled balances equal the clients' sums for all 300 members.**

The machine was a VM with 32 vCPUs (AMD EPYC, family 26), 125 GiB and ext4. Eight vCPUs also ran builds and tests at a lower priority, which slow a
node through shared caches and cores. Bundles travelled [without relays](../../internals/many-machines.md#how-bundles-travel), and the network used 18 cores.

## Finality, memory and disk

| Minutes | p50, ms | p99, ms | Worst 10 s window | Node memory at the end, MB: median, largest | Disk at the end, GB |
|---|---|---|---|---|---|
| 0-5 | 383 | 993 | 1,307 | 38, 54 | 8.6 |
| 10-15 | 459 | 908 | 1,454 | 39, 62 | 14.4 |
| 25-30 | 429 | 813 | 1,001 | 39, 63 | 22.6 |
| 35-40, the slowest | 486 | 1,127 | 2,633 | 41, 66 | 28.1 |
| 55-60 | 425 | 783 | 1,011 | 41, 63 | 39.2 |
| 60-64, with the three returns | 336 | 1,061 | 1,711 | 41, 104 | 44.3 |
| All | 427 | 918 | 2,633 | | |

Finality is between members that were never absent, and its maximum was 3,212 ms. A window's p99 exceeded 2 s in two of the 64 minutes.
The automatic checkpoint came at 129 s, and the windows around it had a p99 of 676 to 1,307 ms.

**Memory** includes the program's pages, which all nodes share. It rises until a node's history has filled the index's caches,
which takes a median node more than an hour. The largest node peaked at 151 MB.

**Disk** after 60 minutes was 27.6 GB of histories, 4.4 GB of indexes and 7.0 GB of logs. The absent members had not stored their receipts.
The [proofs in receipts](history-size.md) are most of it.

## Return after an hour

The times run from the restart, under load.

| Member | Missed payments | Endorses | Pays | Feed complete |
|---|---|---|---|---|
| The busiest payer, three nodes | 10,405 | 1.1 s | 3.7 s | 31 s |
| A median member, two nodes | 15,937 | 2.2 s | 4.0 s | 35 s |
| The busiest payee, two nodes | 3,441,737 | 1.6 s | 4.8 s | 107 s |

A feed keeps each payer's order, so new payments to a returning member appear only behind the ones that it missed. The money is
spendable at once.

## One node settles and defends alone

| Step | Result |
|---|---|
| The Byzantine member submits a checkpoint with a forged certificate | Rejected |
| It submits a stale checkpoint, and closes its account | Both applied |
| The surviving node answers, unattended | 6 blocks later: 5 until its submission, and 1 until inclusion |
| Its checkpoint | 426,827 bytes, which settle 21,691,402 payments |

Two settings differ from the defaults. The settlement interval was 75 minutes, so that a whole hour was left to the survivor. The closing
window was 4 minutes, so that the closing, which had no quorum, ended within the run.
