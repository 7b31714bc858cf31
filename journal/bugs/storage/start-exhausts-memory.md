# A start needed 2 GB of memory

**Found by** a model that tested the limits, and one that reviewed the storage code.

| Trigger | Cause | Fix |
|---|---|---|
| An index file ends with zeros | Its trailer has no checksum, and sized a buffer. Zero meant the whole file. | The summary's checksum is verified in chunks first. |
| A full queue, and continued traffic | A snapshot was followed by four to six times its size of log. A start holds both generations, and made two more copies to write and check one. | A large snapshot is followed by 48 to 72 MiB of log. The checks of written data read 1 MiB at a time. |

In one run each with a debug build, the restart with a full queue needed 1,855 MiB before and 614 MiB after, and the larger log file had 554 and 180 MiB.

**Cost.** With a full queue, snapshots are about ten times as frequent, and triple the bytes written to the log. Nothing changes below a snapshot of 12 MiB.

**Tests.** `review/zeroed_index_trailer_exhausts_memory` and `limits/restart_with_full_queue_needs_2_gb`.
