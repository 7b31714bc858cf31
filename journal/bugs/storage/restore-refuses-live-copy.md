# `restore` refused a complete copy of a running node

**Found by** a model that tested the operator's commands.

**How it showed.** If the node took a snapshot between the copies of `history` and the log, `restore` called the history corrupt, although a node could start on the copy.

**Cause.** `restore` used only the newest generation of the log.

**Fix.** Like a start, it joins both generations if the history does not reach the newest snapshot.

**Cost.** It then reads the history twice. A copy that spans two snapshots lacks entries, so the manual says to copy `history` last.

**Tests.** The scenario `known/restore_refuses_live_copy`.
