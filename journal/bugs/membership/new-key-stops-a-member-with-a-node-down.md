# A new key stopped a pair or trio that had a node down

**Found by** a model that followed the manual as an operator.

**How it showed.** A trio paid on two nodes, replaced its node key, and then waited for the third node. A pair did the same.

**Cause.** Nodes with different keys have no link, so all of them restart. No process then knows that its disk is current, and a recovery needs every node. A pair's register would name its sole writer, but each key has a new register.

**Fix.** `rotate-keys` probes the member's nodes. It refuses while only some of them run, so the firm goes on paying with its present key.

**Not fixed.** After a freeze the command only warns, because the firm has stopped paying already. So it does for a request that is signed offline. It pays again once the node runs, with any disk, or is declared lost. Two designs were rejected without building them:

- Two restarted nodes of a trio recover alone if both logs exclude the third. Two old disks would then hide a rollback that the third node shows today.
- Witnesses carry a pair's record over to the new key. A thief can have stored different records under one ballot, and the register's model assumes that nobody does.

Loading a new key into running nodes would keep them voters, but a stolen key calls for a restart anyway.

**Tests.** The scenario `user/new_key_stops_trio_with_one_node_down`, also with `--pair`. It now requires a payment after a refusal too, and no longer accepts a warning. `--frozen` is an expected failure.
