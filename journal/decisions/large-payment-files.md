# Large payment files

## Problem

Repeating a file of a million rows once took 383 s. The new search index had already made that as fast as paying. But the command still needed 1.2 to 1.8 GB,
waited a second for each request with a scheduled row, and aborted on 8 of 18 abnormal files under a limit of 1 GiB.

## Memory

A run must validate every row, and compare all rows with each other, before it pays any.

| Option | Result |
|---|---|
| Read the file again for each phase | Not built. The file could change between the preview and the payment, and the duplicate rule needs random access anyway. |
| **Keep every row, but compactly** | Chosen. A row is one allocation. Of the member's answers the run keeps a few fields, and of the messages the first 100. |

So the file's text is still in memory while it is validated, and the memory still grows with the rows.

| A million CSV rows with UUIDs, an invoice and a reference | Before | After |
|---|---|---|
| Paying: peak memory, CPU time of the command, wall time | 1,234 MB, 25 s, 58 s | 398 MB, 30 s, 75 s |
| Repeating | 1,849 MB, 26 s, 63 s | 378 MB, 8.5 s, 36 s |
| Scheduling 250,000 rows, which fill the queue | Not measured | 117 MB, 6.6 s, 14.5 s |

These are single runs of release builds on a shared machine whose load average was between 50 and 90, so the wall times show little. A repeat no longer submits the rows that its check shows as saved.
Paying first took more CPU time, because a sorted table had replaced the hash map of fingerprints: its binary search was 38% of a dry run's samples. The table has had an index of buckets since.

One payee is the worst case for the duplicate rule. A dry run of a million such rows, under a limit of 1 GiB, took 481 MB as CSV (509 MB while the table still grew by doubling), and 490 MB as 222 MB of pain.001.

## Abnormal files

- One CSV row of commas takes 8 bytes for each of its own. The reader now stops after 4 MiB of one row.
- The tree of an XML file takes several times its size. A streaming pass now finds the transactions, and each is parsed alone, inside the start tags of its ancestors.
  Rewriting the reader of transactions for events would have been faster, but its 600 lines of rules rely on a tree.

All 18 abnormal files were then refused within 3.1 s and 475 MiB. In 79 variants of two ordinary files, the results were the same before and after.
