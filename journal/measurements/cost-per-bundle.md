# What a bundle costs a node

Three questions: why version 7 took 54% more CPU time than 0.1.0, why a payment costs the network 52 kB of disk writes, and what can be removed.
**Neither cost is removed**, and on one machine the pipelined protocol is slower than the documented figures of version 7.

## The CPU time of version 7

One run each of 100 members as 250 nodes, on a busy machine with 32 cores. The later build is bcf8081.

| | 0.1.0 | Later |
|---|---|---|
| CPU time until all nodes are ready | 17 s | 40 s |
| Idle, over 5 s | 0.4 cores, 4,500 wakeups/s | 1.0 to 1.5 cores, 13,000 to 16,000 wakeups/s |
| 8 s at 2,000 payments/s: CPU time; p50 | 118 s; 72 ms | 112 s; 90 ms |
| Of that: the log's thread; the kernel on the protocol thread | 10%; 13% | 13%; 14% |

So the start and the idle time explain more than the load does. The start's profile is flat. A trace of an idle node showed pings, and timers that polled for
the backup's heartbeat. A trace of a commit showed twelve `stat` calls and a read from the device.

| Change | Gain |
|---|---|
| One Miller loop per certificate, and subtracting the absent keys from the sum of all | 1,225 to 1,058 µs at 300 members (`signature_cost`, the fastest of 200; one of three runs was disturbed) |
| 64-bit coefficients in the batch verification of signatures | 2,119 to 2,004 µs for 170 signatures |
| Five `stat` calls per commit, and the modification time taken after the sync | Not measured. The read after the sync still finds any older copy. |
| The heartbeat and the search index follow the step instead of timers | Not measured |
| Buffered log writes, so that the read comes from the page cache | The log's thread fell from 15.8% to 14.4 and 14.9% of the samples. Not adopted [at first](../decisions/cold-caches.md): it puts every log into the page cache. |

## Every member must verify every payer's signature

A quorum has 101 honest members. But an aggregator can send a forged header to all 201, and needs only 101 of them to miss it.

| Option | Why not |
|---|---|
| Each member checks a secret random sample | A forgery passes unless most members sample it. A probability of 2^-64 needs a sample of about 80%. Those that miss it lock a forged header. |
| A fixed subset checks each header | It must have 200 members to meet every quorum in an honest one, and then no longer tolerates absences. |
| Message authentication codes | A cheater's header with valid codes and an invalid signature is no evidence, and no checkpoint can hold it. |
| Skipping the check once a certificate has arrived | The certificate does not cover the signatures. If it did, the slowest third could skip it. That changes every receipt. |

## Disk writes

Every node stores every header, with a signature of 64 bytes and a root of 32 that it cannot derive. A seal needs both after a restart. With 1,000 nodes and
about 1,000 headers per second, that alone is 17 kB for each of 6,000 payments. The rest is padding to blocks of 4 KiB, the file's inode, snapshots, and late members.

A member that got a certificate before it had locked the bundle logged each full header, with its own certificate and Merkle path. In an overloaded network of
100 members, those records had 1.5 to 2.4 times the bytes of the locks. `ApplyBundle` logs such a bundle like locks.

## The retry storm

With bundles on a timer, the first rounds of a load exceeded the timeouts of the idle network. Payers moved to backup slots and solo rounds, and the bundles of
many aggregators sustained the overload. One remedy stretches a member's timeouts as soon as its own commits lag, which no aggregator can fake.
It is the commit "Stretch a payer's timeouts with its own commit lag", and was **reverted**: seed 3 of `uneven_networks_recover_from_overload_and_outage` then ended
with a backlog, for a reason that was not found.

300 members as 750 nodes on 32 cores, with UUIDs as ids, for 12 s at each rate. The last two rows alternated. No run had a violation.

| Build | 6,000/s: p50 / p99, ms | 60,000/s: p99, s | Failed rounds | Steal at 6,000/s, s |
|---|---|---|---|---|
| Bundles on a timer, with format 3 | 1,833 / 3,046; 1,696 / 2,891; 4,016 / 8,168 | 30.4, 15.0, 18.9 | Not counted | 7, 5, 78 |
| Waves, and followers that hash no rows | 1,835 / 4,828; 797 / 1,825; 1,732 / 3,064 | 14.3, 12.9, 13.2 | 26, 6, 21 | 51, 36, 31 |
| Also timeouts that follow the lag, and `ApplyBundle` | 941 / 1,815; 1,408 / 2,948; 1,082 / 2,285 | 5.8, 14.8, 11.5 | 2, 4, 4 | 2, 46, 10 |

The host withheld more time from the second row, so only the fall in failed rounds is clear. The last two changes were not measured apart, and the bytes written
did not fall. Version 7 did not run beside these, and 1,000 nodes did not run at all. Between 45 and 81 times per run, a payer still left its aggregator at 6,000/s.
