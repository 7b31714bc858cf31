# The scan for feed corrections stopped payments while the archive was unreachable

**Found by** a model that tested the [feed corrections](upgrade-debits-range-twice.md).

**How it showed.** After an upgrade, reads of archived segments failed or hung. A payment with a new id was not saved within 30 s.

**Cause.** The leader added up the whole feed on the core thread, where a slow read blocks everything and an error stops the node.

**Fix.** The scan uses `HistoryStore::poll_entry`. Another thread reads archived entries in chunks of 1 MiB, and repeats a failed read after 5 s.

**Cost.** The corrections wait for the archive. A start still reads it: the first 64 MiB on a node with siblings, and everything from a snapshot of 0.1.0.

**Tests.** The scenario `known/feed_scan_reads_archive`, also with `--hung`.
