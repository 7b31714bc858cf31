# A node that writes alone answered reads at its next unrelated timer

**Found by** a model that tested the clients.

**How it showed.** With one node, or a pair's other node down, an idle node answered 3 to 6 reads per second.

**Cause.** Such a node confirms a round at the end of the step that requests it, after the step has released the gate. No sibling's answer wakes it
again.

**Fix.** A step that leaves a releasable action at the gate schedules the next step at once.

**Cost.** One more scan of the gate in each step.

**Tests.** The scenario `clients/reads_wait_for_unrelated_timer`.
