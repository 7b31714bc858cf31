# A node never rejoined over a slow link

**Found by** four models, which tested the operator's tools, resource limits, clients' histories and restores.

**Symptom.** With a queue of 100 MB and sibling links of 100 Mbit/s, a restarted node was not ready after 120 s and 1.3 GB. After a restore the whole member stayed down. One large history entry had the
same effect, and a stall of 2.5 s restarted a copy of the history from 0.

**Cause.** The snapshot was one message, and the heartbeats waited behind it. The follower timed its leader out, and then discarded its request and all the history that it had copied. Each repeat of the request queued
another snapshot.

**Fix.**

- The leader encodes each page once, and the follower fetches it in chunks of 2 MiB.
- The follower keeps its chunks and its copied history while it has no leader. It truncates the history only to append to it itself, or when a leader says that it diverges.
- Any part of a large message counts as a heartbeat or an acknowledgement, and delays the repeat of a request. That also covers large log entries, forwarded calls and repairs of the history.
- Once the leader has sent a snapshot, it retains the later entries while the follower is silent too, and up to the snapshot's size more of them.

A snapshot of 104 MB now crosses the link once. With a stall every 30 s, 62 MB of history were copied once.

**Cost.** The sibling messages changed. The leader holds an encoded snapshot for up to a minute after its last chunk. A new term repeats the snapshot, and a restart of the follower the whole copy.

**Tests.** `leader_retains_the_entries_added_while_a_transfer_is_stalled`, `large_message_on_a_slow_link_causes_no_timeout_in_either_direction`, and the scenarios `operator/large_snapshot_never_installs`,
`stress/snapshot_never_installs`, `history/snapshot_over_slow_link`, `operator/restore_over_slow_link` and `restore/stall_restarts_history_copy`.
