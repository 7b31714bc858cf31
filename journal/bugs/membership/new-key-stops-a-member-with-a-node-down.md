# A new key stopped a trio that had a node down

**Found by** a model that followed the manual as an operator.

**How it showed.** A trio paid on two nodes, replaced its node key, and then waited for the third node.

**Cause.** Nodes with different keys have no link, so all of them restart. No process then knows that its disk is current, and a recovery needs every node.

The manual said the same of every pair, and the first fix refused for a pair too. Running its test on the old program showed that wrong: a sole writer continues with a new key, as it does when the witnesses have lost its record. Only a pair without one needs both nodes, as after any restart of both.

**Fix.** `rotate-keys` probes the member's nodes. It refuses while only some nodes of a trio run, so the firm goes on paying with its present key. The probe is a hello, because the kernel accepts connections for a paused node too.

**Not fixed.** After a freeze the command only warns, because the firm has stopped paying already. So it does for a request that is signed offline. It pays again once the node runs, with any disk, or is declared lost. Two restarted nodes of a trio could recover alone if both logs exclude the third. That was not built, because two old disks would then hide a rollback that the third node shows today.

Loading a new key into running nodes would keep them voters, but a stolen key calls for a restart anyway. Restarting one node at a time would need links between a new key and the frozen one, through which the thief could refill the new node.
For a pair, a marker that a voter writes when it sees the freeze was considered. The freeze erases the register, so that voter cannot know that its sibling has not taken over just before.

**Why no election rule is safe.** After the restart, two runs look the same to nodes 0 and 1. In one, their disks are current. In the other, nodes 1 and 2 had committed a queued payment while node 0 lagged, and the volume of node 1 was reverted before its restart.
Neither the freeze nor the ledger tells them apart, because accepting a payment involves neither, and an exclusion in the logs may have ended in the reverted part. Continuing would lose an accepted payment that node 2 still has.
For a pair, the other run is one in which the absent node took over just before the freeze, which erased the only record of that.

So a fix needs knowledge that outlives the process and cannot be reverted with the disk: a key that is loaded without a restart, or a voter's state in the machine's memory. Both are new mechanisms in the election, and the second fails on a rebuilt machine, which a stolen key calls for.
Declaring the node lost is the operator's statement that the first run is the true one. It takes one line in the configuration, and two intact nodes then report no rollback.

**Tests.** The scenario `user/new_key_stops_trio_with_one_node_down` failed before, and `--pair` did not. It now requires a payment after a refusal too, and no longer accepts a warning. `--frozen` is an expected failure for both.
