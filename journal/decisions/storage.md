# Storage

All figures are from one shared 32-core virtual machine, ext4 without a journal on a virtio disk, while other builds ran.

## How to sync the log

Several syncs are on the path of every payment, and on one machine 750 processes do them at the same instant.
`examples/sync_benchmark.rs` reproduces that: 750 processes, 15 rounds per second, 0.5 to 40 KB per write, latency from the
scheduled instant. Methods ran alternately for 4 or 5 s. Each cell lists every run.

| Method | p50, ms | p99, ms | CPU per sync, µs |
|---|---|---|---|
| Append, `fdatasync` | 57, 68, 59, 57 | 96, 117, 98, 97 | 701, 888, 703, 507 |
| Append, direct | 54 | 93 | 511 |
| `fallocate`, unaligned | 42 | 65 | 415 |
| `fallocate`, 4 KiB aligned | 36, 42, 43 | 57, 72, 108 | 493, 648, 501 |
| `fallocate`, direct | 50, 47, 49, 40 | 70, 98, 98, 57 | 481, 674, 586, 494 |
| Reused file, unaligned | 42 | 62 | 547 |
| Reused file, 4 KiB aligned | 45, 52, 48, 54 | 65, 88, 76, 94 | 494, 661, 434, 472 |
| **Reused file, direct** | 42, 40, 38, 37 | 89, 66, 64, 68 | 561, 596, 509, 375 |
| Reused file, direct, 512-byte aligned | 43 | 93 | 417 |
| Reused file, direct, `O_DSYNC` | 43, 40, 44, 37 | 64, 62, 68, 83 | 559, 533, 569, 344 |
| **Zero-filled in 256 KiB steps, direct** | 42, 45, 44 | 64, 65, 63 | 598, 619, 550 |
| Not durable: direct write, no sync | 15 | 32 | 192 |
| Not durable: buffered write, no sync | 1 | 18 | 45 |

Only appending is clearly worse: it could not keep up with 11,250 syncs/s. The other methods differ by about as much as the noise.
We chose two reused files with direct I/O and `fdatasync`, grown by zero-filling. It had the lowest medians, keeps 750 logs out of
the page cache, never needs a metadata commit in the steady state (which should matter more on a journaling file system; not
measured), and degrades to plain `pwrite` and `fdatasync` elsewhere. `O_DSYNC` saves a system call and nothing measurable.

We expected direct I/O to gain much more. The latency is queueing: 1.0, 5.7, 10.9 and about 40 ms for 1, 100, 300 and 750
processes. `/proc/diskstats` shows two to three device writes per sync even when no block is allocated, presumably the inode with
its new modification time. No portable option removes that. What remains is to sync less often, or on fewer nodes at once.

Two mistakes:

- The first run of the zero-filled method had a p99 of 262 ms, because all 750 files took their first 256 KiB step in the same
  round. The log now takes that step when it is opened, and later steps come at different times.
- Frames were first padded to 4 KiB. Snapshots are triggered by payload bytes, so a quiet network with 200-byte commits would have
  grown each file to 60 MB. Frames are now padded to 512 bytes, and a write repeats the start of its first block.

## Recovery copies the log

Continuing in a file after a torn tail has three hazards: an old frame behind the tear can become valid again, data whose sync
failed can be read from the page cache and mistaken for durable, and a crash can interrupt the cleanup. Writing what was read into
a new generation with a new salt removes all three with the code that snapshots need anyway. It costs one write of a few MB.

The fault tests found its price. The copy overwrites the previous generation, so corruption in recent history that was noticed
just after a start could only fall back to an empty state. A start now verifies the history between the two generations first.
And two starts in a row that each stopped before their sync left neither generation durable, so a start now syncs its source first.

## The history index

[Sorted runs of fingerprints](long-histories.md) have since replaced this design.

A busy payer looks up each new id, which is almost always missing, among tens of millions, with a few MB of memory.
`examples/history_benchmark.rs` uses random 32-byte ids. The redb variant is in commit 890f338. One run each.

| Index | Keys | Load, keys/s | Bytes written per key | Missing key, µs | Peak memory, MB | Size, MB |
|---|---|---|---|---|---|---|
| redb 5.0, 4 MB cache, a commit per 16,384 sorted keys | 2 million | 54,000 | 5,044 | 10.5 | 10 | 285 |
| **lsm-tree 3.1, 8 MB tables, 4 runs in level 0** | 2 million | 530,000 | 170 | 10.8 | 9 | 114 |
| The same | 20 million | 142,000 | 514 | 19.6 | 11 | 951 |
| lsm-tree, 2 MB tables, 8 runs in level 0 | 20 million | 126,000 | 495 | 25.7 | 11 | 951 |

A copy-on-write B-tree rewrites a page for nearly every random key, which would be 100 MB/s at 20,000 keys/s. Smaller tables did not
reduce lsm-tree's write amplification of about 10. Tiered compaction should, but the library has none, and its strategy trait
takes private types.

Reading lsm-tree's source changed the design three times:

- It holds its write lock across the syncs of each manifest change, so a lookup would wait for several syncs of 40 ms. We keep
  our own memtable and read the tables directly. That uses undocumented parts of the interface, so the version is pinned.
- It writes a checksum of its manifest but does not verify it. A flipped bit could hide ids, and a retry would pay twice. We verify it.
- It keeps every version of a key above a watermark. With the history offset as the sequence number, the index answers for any
  prefix of the history. We had planned to flush only up to the last snapshot, so that the truncation at boot would not force a
  rebuild, but then memory is unbounded while a node copies a sibling's history. Now a truncation does not touch the index at all.

`contains` cannot just compare the 8 bytes before an offset with the checksum. A reference of zero bytes passes that test, a
client's cursor could point there, and the failed read would look like corruption and reset the node. The index therefore
holds every boundary.

## One corrupt entry resets the node

The snapshot refers to the whole history, so a node with a bad old entry falls back to an empty state and copies everything from a
sibling. Fetching the one frame would be cheaper, but needs a protocol message. For a member with one node we considered keeping
the state and failing each read of that entry. A client that polls across it would then restart the node forever. So it takes the
same path as the loss of all disks, and the files stay in `damaged/`.

Only the leader reads its history, so corruption on a follower stayed hidden until a sibling copied from it. Two faults far apart in
time could then empty a two-node member. Nodes with siblings now scrub. A single node does not: finding the damage early would only
make it discard a state that it may never need to repair.
