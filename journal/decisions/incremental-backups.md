# Incremental backups

## The problem

Every backup copied the whole history: 643 MB twice, one payment apart. The busiest firm adds up to 10 GB a day.

## The options

| Option | Verdict |
|---|---|
| Hard links to the base's files | Each backup would survive the deletion of its base. But a copy to another machine, `tar` or an object store ships the whole history again, and links do not cross file systems. Not built. |
| Each increment names only its base | A restore must walk the chain, and so must every later backup. Not built. |
| Each increment lists all segments, by relative paths | Chosen. The archive already has a catalog of immutable segments, so `verify` and `restore` read an increment with the code that reads an archived history. |

The history's checksum is chained over all earlier entries. So one read of 8 bytes at the end of a segment shows whether the node's history continues it,
whichever sibling wrote the base, and whether or not the member was rolled back since. The increment keeps the segments that match, and stores the rest.

## The cost

At first an increment checked only the lengths and last checksums of its bases, so that it was not as slow as the history is long. That let it
[succeed on a corrupt chain](../bugs/storage/incremental-backup-of-corrupt-chain.md). It now reads the chain and the node's history, and saves only writes and space. The speed is not measured.
