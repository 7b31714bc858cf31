# A new key stopped a trio that had a node down

**Found by** a model that followed the manual as an operator.

**How it showed.** A trio paid on two nodes, replaced its node key, and then waited for the third node.

**Cause.** Nodes with different keys have no link, so all of them restart. No process then knows that its disk is current, and a recovery needs every node.

The manual said the same of every pair, and the first fix refused for a pair too. Running its test on the old program showed that wrong: a sole writer continues with a new key, as it does when the witnesses have lost its record. Only a pair without one needs both nodes, as after any restart of both.

**Fix.** `rotate-keys` probes the member's nodes. It refuses while only some nodes of a trio run, so the firm goes on paying with its present key. The probe is a hello, because the kernel accepts connections for a paused node too.

**Not fixed.** After a freeze the command only warns, because the firm has stopped paying already. So it does for a request that is signed offline. It pays again once the node runs, with any disk, or is declared lost. Two restarted nodes of a trio could recover alone if both logs exclude the third. That was not built, because two old disks would then hide a rollback that the third node shows today.

Loading a new key into running nodes would keep them voters, but a stolen key calls for a restart anyway. Restarting one node at a time would need links between a new key and the frozen one, through which the thief could refill the new node.
For a pair, a marker that a voter writes when it sees the freeze was considered. The freeze erases the register, so that voter cannot know that its sibling has not taken over just before.

**Tests.** The scenario `user/new_key_stops_trio_with_one_node_down` failed before, and `--pair` did not. It now requires a payment after a refusal too, and no longer accepts a warning. `--frozen` is an expected failure for both.
