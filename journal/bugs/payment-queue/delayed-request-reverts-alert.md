# A request that had timed out reverted the balance alert

**Found by** a model that tested the known limits.

**Symptom.** A client timed out on a paused follower, repeated its call on the leader and then set another level. The follower resumed and restored the first.

**Cause.** The leader applied every change of the alert, however long it had been under way.

**Fix.** A node reads the alert's version from the leader, lets the server notice a closed connection, and then sends the change with that version.
The leader rejects any other, and the node starts again. A later call of a client that has closed the connection thus always wins.

The first attempt had no timer between the two calls, and failed in round 6. Probably the resumed runtime took the leader's answer before it polled its sockets.
A request whose connection stays open is still in progress, and only a version from the client could order it.

**Cost.** One more call to the leader for each change.

**Tests.** The scenario `known/delayed_request_reverts_alert`, also with `--remove`.
