# The backup of a node that hung succeeded with old data

A model that tested operations paused a follower. Its backup exited 0, and lacked a payment that had been acknowledged 12 s earlier.

A node had to raise a flag when it lagged, which a paused process or a blocked protocol thread cannot do. `kupari backup` now needs evidence of
progress: while the protocol thread runs and is in sync, the node toggles a lock on its history file, and the command waits for two changes.

Cost: the backup of a running node starts after two heartbeats, which are 0.1 to 0.5 s apart.

Tests: `running_node_is_in_sync_only_with_heartbeats`, and the scenario `backup_of_hung_node_succeeds`.
