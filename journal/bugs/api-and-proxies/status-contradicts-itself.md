# `kupari status` said that a paying member cannot pay

**Found by** a model that tested the replication fixes.

**Symptom.** For a sole writer with a damaged history entry, the command printed `can pay   yes` and then failed with `cannot pay`.

**Cause.** The error used one text for every node that is not ready.

**Fix.** The error now says that no queried node is ready if the member can pay. The exit code stays 1: the runbook deletes a node's set-aside files when the command succeeds on its sibling, and those may have the only intact copy.

**Tests.** The scenario `known/status_says_paying_member_cannot_pay`.
