# Which heads a node stores after a seal

**Problem.** With 300 members, a departure or a key replacement raised a window's p99 to [4 to 6 s](membership-under-load.md#with-300-members). Before acting on the block that ended the seal, each of 750 nodes
downloaded the view twice and the whole accepted cut, about 0.5 GB from one ledger. Any member could cause that by requesting a seal. Every other block of a handover changes the view, which took 50 MB more.

**Why the cut was stored.** A [restore of the ledger](../bugs/ledger/restore-lacks-settled-head.md) needs a solvent cut that covers the accepted one. The member's own cut fails at that in two ways: it lacks heads
that only the ledger has, or a seal has omitted payments that it has applied. The second needs a seal that times out, which no f members can cause.

| Option | Result |
|---|---|
| Download in the background, at a random time | Not built. It reopens the bug if the ledger is lost within that time. |
| A signed digest per head | Not built. Under load a member's heads are later than the accepted ones, so nearly no digest would match. |
| Store the accepted heads that are ahead of the committed cut, and all heads only if a seal may have timed out | Chosen. Under load that is one head. |

`RestoreBase` makes the choice from the two views, because a view does not say how a seal has ended. The request for the heads now names the new block, so the view is not sent again, and the core gets the same heads,
which saves it a further request. The ledger also compresses each view once with zstd. The file's format is the same. A ledger of version 8 takes only a whole cut, so nodes store that until version 9 is active.

**Result.** With 300 members on 100 two-core machines at 6,000 payments/s, one run with a departure, a key replacement and five admissions had a worst p99 of 1.0 s in a 5 s window. That build had other changes too,
and the two changes here were not measured apart. With 60 members and a ledger limited to 6 Mbit/s, a departure took 14 s instead of 49 s, and the ledger sent 1.9 MB instead of 13.1 MB meanwhile (one run each).

**Cost.** A restore now depends on the member's state for the other heads, as it does between seals. If a member is restored from an older backup, its later `ledger-cut` no longer makes up for that, and another member must supply them.
