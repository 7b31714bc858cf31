# A backup called a running node of an earlier release stopped

**Found by** a model that tested the storage fixes.

**How it showed.** `backup` failed between installing the new program and restarting the node.

**Cause.** It tested the lock of `durable-end`, which earlier releases lack.

**Fix.** Without that file, it probes the node's own peer address.

**Cost.** Behind a proxy that accepts connections, a stopped node of an earlier release counts as running.

**Tests.** The scenario `known/backup_calls_old_node_stopped`.
