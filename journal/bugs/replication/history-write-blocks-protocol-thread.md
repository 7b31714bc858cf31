# A slow disk could block the protocol thread

**Found by** a model that tested failures under load, by reading and with `strace`.

**Symptom.** When one machine's disk was capped at 30 operations/s, its firms waited 6 s. Slow syncs alone caused 2.6 s. That a blocked write explains the rest is an inference.

**Cause.** The protocol thread wrote the history itself, about once a second at 750 payments/s, and shared a lock with the log thread's writes. A buffered write can wait for the file system's journal.
A blocked thread sends no heartbeats, its time hardly counts toward its disk's delay, and its late steps lengthen its timeouts.

**Fix.** The log's thread writes the history before it appends to the log, so that time counts as a slow write. No system call holds the buffer's lock. An append writes by itself only once 1 MiB waits.

**Cost.** One copy of each piece of history, and its write is part of a commit. Reads of the index and of old entries can still block the protocol thread.

**Test.** `append_neither_writes_nor_waits_for_a_write_until_the_buffer_is_full`.
