# One header makes every honest node's log unreadable

**Found by** a model that tested the peer messages as a dishonest member.

**How it showed.** A member had the others lock a header of format 2, and then sent a compact batch at the same index with the body of format 3. Every honest node logged `stopped signing after a fault` at each start.
`kupari settle` could not replay the log, and `kupari verify` called it intact.

**Cause.** The compact form could express a header that the decoder rejects. That header encoded, its signature verified, and it conflicted with the lock. So it was recorded as evidence.

**Fix.** A compact batch without payments decodes only as a skip or an empty header. The decoder and every check of a signature or certificate share `Header::is_well_formed`.
A log or snapshot that already has such evidence opens without it. `kupari verify` decodes every record, and with `--config` the snapshot.

**Cost.** `verify` reads the log twice.

**Tests.** `peers/conflicting_header_corrupts_every_log`, the seeded property tests in `kupari-types/tests/types/expansion.rs`, and `log_and_snapshot_with_malformed_evidence_open_without_it`.
