# A synchronous mirror for the ledger

## The problem

Members treat a block as final, but the ledger published from one disk. Every loss of that disk was therefore a fork of money, and the
restore had to merge forks. Each fix of that merge exposed another case, until more than a dozen known issues had this one cause. A lost
settlement file was left out of the answers, so two parties could have one payment in different statements.

## Options

Windows count blocks, and payments continue for 3.5 days without the ledger. So it needs durability much more than availability.
Only the first option was built; the others were rejected by argument.

| Option | Verdict |
|---|---|
| A passive mirror with compare-and-swap | Chosen. It needs no election, and survives a memory snapshot. Either machine's outage stops blocks. |
| Three replicas with an elected leader | Fails over by itself, but a leader that is resumed from a memory snapshot reuses its ballot. |
| openraft or etcd | Neither supports a member that returns with an old disk. |
| A block counts once enough members hold it | A lone member could no longer settle, and members lack old ids and settlements. |

## What a refill copies

Replaying blocks would need all of them for good. Instead one file, the manifest, has the state and the digests of all other files, which
are immutable. A copy that is behind adopts the manifest, and the loop that repairs corruption then fetches the files that it lacks. So
refill and repair are one mechanism, and blocks do not wait for years of settlements.

The first sketch wrote a block's files before its state, as the single ledger did. That has two holes. A ledger that adopts the mirror's
last block publishes it before it has its settlement file, so one disk loss could still lose that file. And a crash leaves uncommitted
files under names that a later block reuses. The manifest now contains the latest block's files, which get their names afterwards. Each
is thus written twice.

The mirror holds the ledger's key. A key of its own would protect little, because the ledger accepts its state. It would also add a
founding step, and let the loss of one machine lose the ledger's key.

## Measurements

These are from a debug build with four members and 1 ms blocks, on a busy shared machine. The chain had 7,272 to 8,451 blocks and no
settlements. Each side was wiped three times, alternately. A refill of years of settlements was not measured.

| Wiped | Until the ledger confirms a block | Until both copies are complete |
|---|---|---|
| Ledger | 0.07 to 0.11 s | 0.84 to 2.38 s |
| Mirror | 0.03 s | 1.10 to 3.64 s |

`history/` took 36 bytes per block, which is 38 MB a year at 30 s blocks.

## Tests

The real core runs 2,000 seeds of 300 steps, with crashes at any write, delayed requests, lost responses, a replaced ledger that still
runs, and one disk or memory-snapshot fault at a time. `scripts/check-guards.sh` lists these removals:

| Removed | Noticed by |
|---|---|
| Waiting for the mirror | A fork at seed 5 |
| The comparison in an append | A halt at seed 0 |
| The prefix check | Seed 1574, and two scripted tests |
| Sessions | A halt at seed 320 |
| The confirmation of a head | Seed 0 and a scripted test |
| The remote scrub, or file digests | Seed 1 |
| The check for missing files | A scripted test |
| The comparison in an adoption | No seed, because snapshots are taken only between calls. It has a scripted test now. |

The new kinds of `kupari fault-test` reordered its schedule, which exposed an older bug. A member that had lost all disks accepted a retry as new,
recovered the earlier payment while the request waited, and answered with that payment but not as a replay. It paid once. The answer is fixed.

## What remains

We expected that disk faults which each follow a refill never halt the ledger. Seed 1574 refuted that. The mirror stores a block, is
captured in a snapshot, and loses the block before the ledger has it. Another block takes its height. When the snapshot returns later, the
chains have diverged. The ledger first halted on that. Since the [review](../reviews/ledger-mirror.md), it replaces that block.

A ledger that restarts more often than every 5 s still produces no block. Counting those 5 s across restarts is easy, but the blocks
would be empty, because no node has reconnected. Closing windows would then run out while nobody can answer.
