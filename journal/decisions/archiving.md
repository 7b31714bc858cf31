# Archiving the history

## The problem

The history was one file that grew with every payment, on the same fast disk as the log. A full disk stops the node.
Five things read old history:

| Reader | If the entry were gone |
|---|---|
| A repeated id | The index still finds the id, but the node cannot compare the request or return the payment. |
| An event cursor, search, a statement | An error. This one is harmless. |
| A sibling with an empty disk | It copies from offset 0 and rebuilds its index from the entries, so it would forget every pruned id. |
| A counterparty that fills in its feed or recovers its own payments | It gets only a sum, for good. |
| An index rebuild after corruption | The pruned ids are forgotten, and a retry pays twice. |

## Options

Only the last was built. The others were rejected on paper, so there are no numbers for them.

1. **Delete old entries, and answer 410.** The only option that bounds total disk use. But the index stops being derived
   data: it would have to be backed up, scrubbed and sent to siblings, and the nodes would have to agree on where the
   history starts. A mistake in any of these pays twice.
2. **Forget ids after a retention period.** Simple, and what some payment APIs do. An invoice that is sent again after the
   period is paid twice, with no error.
3. **Split the history into segment files, and move closed ones.** Sound, but it changes recovery, quarantine and backup for
   every node, including those that never archive.
4. **Copy the beginning to segments, punch a hole, and read through.** Offsets and checksums do not change, so the index, the
   protocol and the simulator know nothing of it. A node without an archive runs as before.

The price of 4 is that the archive has to stay mounted, and that the index, about 50 bytes per payment, stays in the data
directory. It bounds the history on the fast disk, not the total. No call needs a 410, because nothing is ever gone.

## Details that matter

- **Order.** The segment is synced, then the catalog is replaced, then the hole is punched. A reader holds the catalog's lock
  while it reads the local file, so it never sees zeros. A test fails each of these steps and then cuts the power.
- **A missing segment is not corruption.** The storage layer treats "file not found" as damage, and repairs damage by
  discarding the node's state. An archive on a file server that all three nodes share would have emptied all of them in one
  outage. Every archive error therefore stops the node and changes nothing.
- **The archive can overtake the snapshot.** Every start truncates the history to its snapshot, and a restore can make it
  diverge. Archiving only below the older log generation would avoid the first case, but would not bound a node that is
  copying a sibling's whole history, which has no snapshot until the end. So a truncation copies the part of the segment that
  it keeps back into the file.
- **Segments are named by their chained checksum**, and the node never deletes one. After a divergence the new history gets
  new names, and an old copy of the data directory still finds its own.

## A mistake

The first archiver had no thread of its own: an append started a job if a segment was due and none was running. The test on
real nodes timed out. A restarted node replayed its log while the first job ran, the job knew only the end of the history from
before the replay, and no further payment came to start another. Any burst followed by silence would have left the data
directory above its bound. The archiver now polls the current end twice a second.

## The indexes

With the history archived, the two indexes were what still grew in the data directory. A set of every id ever used cannot have a bounded
size, so the only choice is where it lives.

| Option | Why not |
|---|---|
| Forget old ids | An invoice that is sent again after the retention period would be paid twice |
| Keep the recent tables local, and the old ones in the archive | A new id must still miss in every old table's filter, so the archive is on the payment path either way |
| Keep only the filters local | About a byte per id instead of 50, but still unbounded, and a second index format |
| **Move both indexes, with a setting for their volume** | Chosen. The price is that a node stops while that volume is unusable |

An index outside the data directory survives a wipe or a restore. That needed no new rule: the index could already be ahead of the history,
and the chained checksum at its end shows whether it belongs to it.
