# Figures of single components, from releases before version 8

## Search and exports

```sh
cargo test --release -p kupari --test cluster -- --ignored --nocapture ten_million
```

This fills a three-node member of a four-member devnet with 10 million payments, each with a reference, an invoice and a leg. It then
searches with every kind of filter, pays a file and exports the statement. Meanwhile the member sends and receives 10 single payments/s each
way, whose finality runs from the scheduled time until the payee serves the receipt.

The figures cover its three rounds, measured on version 0.1.0 on a shared 32-core AMD EPYC virtual machine with ext4.

| Job | Measured | Finality meanwhile, maximum |
|---|---|---|
| 31,000 lookups and pages of 13 kinds, from concurrent clients | At most 30 ms | 46 ms |
| `kupari pay --file` with 100,000 rows | 2.8 to 2.9 s | 119 ms |
| `kupari statement` with 10 million entries, as CSV | 528,000 to 546,000/s. The three nodes grew by at most 0.5 MB in total | 1.1 s |
| Two files of a million rows at once | 38 to 48 s | 1.2 s |

| Page | Median | Maximum |
|---|---|---|
| One `id`, `reference` or `invoice` | 7 ms | 20 ms |
| `counterparty`, `direction`, `leg`, or a status without matches | 3 to 6 ms | 23 ms |
| `since`, `until`, `status=settled` | 6 to 18 ms | 28 ms |
| `reference_contains` or `memo_contains` without matches | 18 ms | 30 ms |
| The newest 1,000 | 10 ms | 24 ms |

The current version was measured once, with 10 million payments on a busy machine. A search by id or invoice took at most 80 ms with a cold cache.
A dry run of 1,000 rows took 0.12 s, and one of 100,000 rows took the same CPU time as with 2 million payments.

A search reads whole batches, at 1 to 2 µs per payment. So a `reference_contains` without other filters reads the whole history, in a
thousand or more pages for 10 million payments, and the first pages of `status=settled` may be empty.

`cargo run --release -p kupari-node --example report_benchmark -- NEW_DIRECTORY 10000000` measures search and export in one process, with
299 counterparties and without a protocol core.

## Disk syncs

These figures are from version 0.1.0.
`cargo run --release -p kupari-node --example sync_benchmark -- DIRECTORY PROCESS_COUNT 15 4 reuse+direct+align4096`:

| Processes that commit at the same instant | 1 | 100 | 300 | 750 |
|---|---|---|---|---|
| Median | 1 ms | 6 ms | 11 ms | 37 to 46 ms |
| p99 | 4 ms | 9 ms | 19 ms | 64 to 164 ms |

## Checkpoint cost

The table was measured on version 0.1.0 with `cargo run --release -p kupari-contract --example checkpoint_cost 300`, on one core of a
shared AMD EPYC. Every payer is
ahead of the ledger, amounts are uniform up to 2,000.00, and bundles have 128 headers. Time covers decoding and execution,
as the median (and worst) of 5 runs. Heads share few certificates under load, and have one each at worst.

| Members | Payees per payer | Payments | Bytes | 10 certificates | One per head |
|---|---|---|---|---|---|
| 300 | 10 | 216,000 | 271,584 | 28 ms (45) | 663 ms (680) |
| 300 | 10 | 21,600,000 | 274,584 | 38 ms (40) | 569 ms (629) |
| 300 | 10 | 216,000,000 | 274,584 | 28 ms (29) | 480 ms (591) |
| 300 | 299 | 216,000 | 424,048 | 30 ms (32) | 512 ms (572) |
| 300 | 299 | 21,600,000 | 531,684 | 32 ms (44) | 548 ms (563) |
| 300 | 299 | 216,000,000 | 531,684 | 41 ms (42) | 425 ms (564) |
| 1,000 | 10 | 21,600,000 | 1,664,084 | 123 ms (129) | 2,833 ms (3,058) |
| 1,000 | 999 | 21,600,000 | 4,161,009 | 130 ms (141) | 2,327 ms (2,337) |

The payment count matters only through the width of each total, which is a variable-length integer.

With 300 members, the signed view has 51 to 103 KB, depending on the number of recent deposits, and the file `state` about 370 KB.
A block that changes no account costs a node 114 bytes. On version 0.1.0, the ledger's memory peaked at 38 MB while 750 nodes polled it under
`kupari bench --rate 6000` with 1 s blocks.

[One hour at peak load](one-hour.md#one-node-settles-and-defends-alone) measures a lone survivor's settlement under attack.

## Failover

These are three runs each of data version 3, with 300 members on 750 nodes, 6,000 payments/s and 30 s blocks, on an idle 32-core machine. The median
finality was 0.45 to 0.5 s.

| Case | Endorses | Pays | Slowest payment |
|---|---|---|---|
| Leader killed, three nodes | 0.46 to 0.78 s | 1.4 to 1.7 s | 1.6 to 2.0 s |
| Leader killed, two nodes | 0.88 to 1.11 s | 2.2 to 2.4 s | 2.4 to 2.6 s |

In one run on [150 machines](../../internals/many-machines.md) with 80 ms round trips, three machines lost power, and the slowest payment took 4.5 s.

A failover takes 299 handshakes, for a pair two round trips to its witnesses, and then up to three certificates in a row. So it
follows the network's finality.

[One hour at peak load](one-hour.md#return-after-an-hour) has the times after an absence of an hour.

## Faults at full size

300 members at 6,000 payments/s, with 5-second blocks and settlement checked. Each row is one run. A seeded schedule is
`UP_ARGUMENTS='--block-interval 5s' scripts/benchmark.sh --rate 6000 --duration 2m --fault-seed N`: it draws kills, pauses, wipes and
partitions for 750 nodes.

The runs lasted two minutes, and were measured on version 0.1.0, on a 32-core AMD EPYC virtual machine that ran nothing else. No node exited unexpectedly.

| Run | Saved | Violations | p50 | p99 | Worst 10 s window's p99 |
|---|---|---|---|---|---|
| Seed 11 | 720,000 of 720,000 | 0 | 0.7 s | 6.1 s | 7.5 s |
| Seed 12, with `--max-direct-bytes 900000` in `UP_ARGUMENTS`, so that large bundles travel as shards | 720,000 of 720,000 | 0 | 1.1 s | 6.9 s | 8.6 s |
| [99 Byzantine members](../../docs/byzantine.md); all 16 attacks of that version occurred, and 14 members were slashed | 720,000 of 720,000 | 0 | 1.4 s | 4.9 s | 6.9 s |

The seeded runs' percentiles exclude the 13,931 and 13,552 payments whose payer or payee was [offline](../../internals/benchmark.md#results). From the
member's return, their p99 was 5.1 s and 4.8 s.

## Repair on a thin uplink

`scripts/repair-benchmark.sh` measures this with 20 links behind one uplink of 15 Mbit/s. These are three runs of an unoptimized build on a 32-core AMD EPYC:

| Ten links also carry | Round trip of a live message, p50 | p99 | Repair |
|---|---|---|---|
| Nothing | 6 ms | 14 ms | |
| Repair | 46 to 50 ms | 90 to 100 ms | 12.3 Mbit/s |
| The same data in the class of the live messages | 762 to 926 ms | over 40% unanswered | 13.6 to 14.2 Mbit/s |
