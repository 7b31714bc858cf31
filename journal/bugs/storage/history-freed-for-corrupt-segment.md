# Local history was freed although its segment was corrupt

**Found by** a model that read the code.

**How it showed.** By reading: after a crash between cataloguing a segment and freeing its bytes, the next start freed them even if the segment had been damaged meanwhile.

**Cause.** The release trusted the catalog alone.

**Fix.** The last segment is verified while its local copy exists, and rewritten from that copy if it is corrupt.

**Cost.** Each new segment is read once more.

**Test.** `local_history_is_not_freed_while_its_segment_is_corrupt`. With the verification disabled, it fails with "the only intact copy was freed".
