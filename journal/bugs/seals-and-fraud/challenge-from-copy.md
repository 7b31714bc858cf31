# `challenge` and `settle` always failed on a copy of a node's files

**Found by** a model that tested the operator's commands.

**How it showed.** The runbook's commands for an unanswered challenge submitted everything, and then exited 1 with "not in sync".

**Cause.** They shared the backup's refusal of a copy.

**Fix.** They treat a copy like a stopped node, whose log may be as old, and warn. They still fail if the copy is damaged, is marked as restored, or lacks writes that its `durable-end` records.

**Cost.** None.

**Tests.** The scenario `known/challenge_from_copy_fails`.
