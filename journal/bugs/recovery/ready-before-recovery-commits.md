# A node reported ready, and refused the next payment

**Found by** the set-up of the scenario `restore_after_lone_closing`, which failed once.

**How it showed.** After a restart of all its member's nodes, `/readyz` was 200 and the next payment got 503 `not_ready`. A script that pays at once hit that
within seven restarts in each of three runs.

**Cause.** The status read the working state, but calls are refused until the committed state has ended the recovery too.

**Fix.** The status checks both.

**Tests.** The scenario `ready_before_recovery_commits`.
