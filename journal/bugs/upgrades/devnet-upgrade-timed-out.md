# `kupari devnet upgrade` timed out with 600 nodes

**Found by** a model that [measured an upgrade](../../measurements/upgrade-to-version-9.md).

**Symptom.** The command gave up on a node that was healthy, and had not been restarted yet.

**Cause.** A host restarts one node at a time. The timeout for a member's first node began when the member was due, so it included that node's wait for its turn.

**Fix.** Each member upgrades its nodes in order, and a local node's timeout begins after its restart. Nodes that wait for their turn are no longer polled.
The run with 600 nodes was not repeated.

**Test.** `timeout_excludes_the_wait_for_a_restart_and_stops_at_an_unready_node`.
