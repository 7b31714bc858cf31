# Throughput: the busiest payer, and bytes per payment

On many machines the highest rate was 140,000/s, against a goal of 800,000. Two limits were known. With uneven traffic, member 0
sends 16% of all payments and its one thread fell behind. With uniform traffic, a profile of the hosts was flat, and moving bytes
took more CPU time than all of Kupari. Current figures are in [docs/many-machines.md](../../internals/many-machines.md).

## The busiest payer's thread

The reproduction has 16 members on 10 cores of a shared machine, `--workload dominant-payer`, and a throwaway patch that keeps
bundles 180 ms apart, so that batches are as large as on a wide network. Member 0 sends over half of the payments. Each figure is
one run of 10 s: the CPU time of its leader's protocol thread, and the p99.

| Change | Commit | 80,000/s | 120,000/s | 200,000/s |
|---|---|---|---|---|
| Before | `0268746` | 5.5 s, 473 ms | 15.0 s, 5,169 ms (while profiled) | |
| One shared copy of each payment; stored hashes; large calls written at once | `f0e3dd9` | 4.6 s, 466 ms | 7.8 s, 493 ms | |
| The API on its own thread | `19021a0` | 3.3 s, 472 ms | 4.1 s, 490 ms | |
| A batch leaves before its entry is applied, and sealing's work is kept | `0dde4c2` | | 4.3 s, 493 ms | 8.7 s, 4,493 ms (while profiled) |
| A large history entry stays cached | `e091231` | | | 9.1 s, 5,921 ms |

The last two changes show **no gain here**. The first of them is meant to shorten the time from a certificate to the next batch, which a fixed
interval hides. The second removes decoding that took 9% of the thread, but only for a reader that keeps up. At 200,000/s the
payer's feed has over 100,000 events a second, and one reader that asks for a page at a time falls behind.

The first profile had a surprise: 8% of the thread compared empty strings. Our reading is that glibc's AVX-512 `memcmp` does a masked load,
which is slow on the dangling pointer of an empty `str`. What remains is flat: 20% checks new ids against the history index, 15%
appends to the history, and 10% seals.

On one machine with 300 members, `0268746` and `e50762e` ran alternately, for 15 s at each rate:

| The vCPUs waited for the host, before; after | 6,000/s: p99 before; after | 100,000/s: p99 before; after |
|---|---|---|
| 103 s; 41 s | 1,362; 657 | 12,719; 4,004 |
| 117 s; 8 s | 1,124; 748 | 5,113; 1,778 |
| 3 s; 1 s | 457; 466 | 1,631; 1,213 |

Only the last pair is a fair comparison. That one pair shows no cost of the extra thread at 6,000/s, where a node's median memory stayed 22 MB.

## Bytes per payment

Every leader receives 1.6 copies of every payment as shards, and sends one to each sibling. A row had the payment's offset in its
batch, because rows are sorted by payee, and was padded to bytes. In sequence order and unpadded it has 3.4 bytes instead of 5 or
6 (`e0f1662`). Each node pays for that with a counting sort, about 4% of one machine's CPU time at 140,000/s. The same commit logs
a new receipt without the head that every sibling already has, which is about half of its bytes. The two were not measured apart.

Packing needs a list to have one encoding, which endorsers did not demand. A cheater's list with a wide layout would have made a
leader and its siblings lock different headers, so such a list is now invalid.

## On 150 machines

Two cores each, three sites, 80 ms, MTU 1,500. One cluster, a fresh network for each row, and one run of 12 s for each figure, as
p50 / p99 in milliseconds.

| Build | Congestion control | 180,000/s | 240,000/s | `uniform` |
|---|---|---|---|---|
| `0268746` | BBR | 786 / 6,340 | | 300,000/s: 1,256 / 2,459 |
| **All of the above** | BBR | 814 / 1,482 | 910 / 6,604 | 300,000/s: 1,059 / 1,902 |
| And the aggregator waits for large payers | BBR | 740 / 1,361 | 1,004 / 3,082 | |
| All of the above | CUBIC | 553 / 1,252 | 708 / 4,615 | |
| And the aggregator waits | CUBIC | 747 / 1,837 | 785 / 2,742 | 400,000/s: 1,100 / 1,958 |

We had guessed that waiting for the busiest payers (`6492514`, applied again) would pay now that they seal faster. It softens an
overload, but moved no rate under 2 s, and lets one cheater lengthen every other cycle. It stays out.

BBR paces an idle far link at 3 to 4 Mbit/s, so CUBIC is faster here. But with 1% loss, one of two CUBIC runs at 6,000/s had a p99 of
2.5 s. The node leaves the choice to the host.

At 300,000/s uneven, the mean host sent 8 MB/s and was 60% idle. Member 0's host sent 33 MB/s, about what its tunnel carries. By
arithmetic, four fifths of that is the JSON of its own bulk responses and events, which a firm would send over its local network.

## Not built

- **Compressed API responses.** They would relieve that host. But a response mixes a payer's chosen text with other payers' references,
  and the compressed length would leak those to somebody who sees the traffic.
- **Larger batches.** One payer gets at most 32,768 payments into a cycle, or 80,000/s at 400 ms. That caps uneven traffic at
  500,000/s, and at half of that while the payer misses every other bundle. Its link saturated first.
- **A variable-length amount.** It would save about another 15%, but LEB128 rows once took 20% of the CPU time.
