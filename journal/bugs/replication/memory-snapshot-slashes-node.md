# A node that is reverted with its memory signs a conflicting header

This is now part of the fault model. [The decision](../../decisions/memory-snapshots.md) covers pairs and trios.

**Found by** a model that read the rules for sessions. The simulator confirmed it: a second run of the same seed supplies the snapshot.

**How it shows.** A member's only node pays, is reverted, and pays another payee. It signs two headers at one index of one session, which is a fraud proof.
With a snapshot of the disk alone it does not.

**Cause.** A restart opens a new session, because the session is only in memory. The snapshot includes that memory.

**Why it is not fixed.** The resumed process has exactly the state of one that was never reverted, and signs before any input could tell it otherwise. Ending the session
when the links break comes too late, because the header is already signed and pending. What would work is a round trip to a quorum between choosing each header and signing it,
with the quorum remembering the choice. That is a second protocol round for every payment, and was not built.

**Test.** `node_reverted_to_a_memory_snapshot_signs_no_conflicting_header` is an expected failure, and `node_reverted_to_a_disk_snapshot_*` its control.
