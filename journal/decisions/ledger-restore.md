# A ledger that loses its disk, or its clock

[Final blocks](final-blocks.md) have since replaced the restore that this entry describes.

## Problem

Nodes kept the ledger's signed view only in memory. After a restart of everything with an older ledger directory they followed the
fork: a deposit vanished and withdrawals were paid twice. With the nodes running, the documented restore halted all payments, because
the backup lacked one failover of a pair. There was no way back without the very latest directory.

## Telling a descendant from a fork

| Option | Why not |
|---|---|
| Compare counters, as before | A fork that repeats the effects, or lost only empty blocks, passes |
| Send the blocks in between | A node that was offline for a week needs 20,160 of them |
| The ledger keeps every digest and confirms the node's | That file is lost with the disk, and then no returning node can be confirmed |
| Each ledger process has a random run id, and the view lists where each run began | Chosen, after PostgreSQL's timelines. 16 bytes per start, checked by the node alone |

A resumed memory snapshot repeats heights within one run. A node that connects before the fork passes its height still proves it.
After that only the comparison of counters notices, so that comparison stays. [Further runs](../bugs/ledger/resumed-ledger-forks.md) have since narrowed that case.

## The way back

A mirror directory was rejected: it helps only those who configured it. With 32 more bytes per account the view holds the whole
state except the cut, and members hold the cut. So every node is a backup.

Wrong guesses on the way:

- Requiring the first checkpoint to cover the lost *accepted* cut can wait for ever: its last head may have been shown only to the
  ledger. The *matured* cut is a challenge window old, so running members have merged it.
- Then a closing account could be released without its lost head. Closing windows therefore start again.
- Adopting the highest block is wrong, because an unnoticed fork can be longer than the original. Choosing the earlier one trusts a
  clock. The chain that most members follow wins.
- Restoring automatically would hide an unmounted volume, and lose its settlement files. The ledger stops instead.

The ids of deposits grow, so the view has only the latest 1,024, and a backup supplies the rest.

## The clock

Block times never decreased, so three seconds of a clock one day ahead froze them, and with them settlement intervals, for a day.
Counting intervals in blocks would have left statements misdated. Ignoring jumps fails at a start, when a long outage and a wrong clock
look the same. Nodes now report their time with each poll, and the block takes the median of three clocks.
