# A backup of a stale node succeeded

**Found by** a model that tested the operator's tools, and recorded it as a remainder of [an earlier fix](storage-commands-misreport.md).

**How it showed.** A trio's follower stopped, its siblings accepted a payment, and then they stopped too. `kupari backup` of the follower exited with 0, and lacked that payment.
A running node whose links had just failed silently, or whose disk was slow, passed as well, until its timeout.

**Cause.** The command refused a stopped node only while a sibling accepted connections. For a running node it trusted a status that lags by a timeout.

**Fix.** A stopped node with a sibling needs `--allow-incomplete`, because nothing on its disk shows what the others did later. A running node toggles the heartbeat that the command waits for
only once its disk has the committed index of a new message from a sibling.

**Cost.** A job that backs up a wholly stopped member needs the option. The command waits for two of the siblings' heartbeats, which are 200 ms apart.

**Tests.** `operator/backup_of_stale_node_succeeds`, and `node_proves_to_be_in_sync_only_with_a_new_message_and_a_current_disk`. `known/backup_of_hung_node_succeeds` covers a paused node.
