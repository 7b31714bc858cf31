# `settle --config` succeeded for a hung node

**Found by** a model that tested the operator's commands.

**How it showed.** `settle` and `challenge` exited 0 for a paused follower that lacked 20 saved payments.

**Cause.** They tested only the lag flag, which a hung node cannot raise.

**Fix.** They wait for heartbeats, as `backup` does. After 1 s without them they submit what they can read, wait another 10 s, and fail.

**Cost.** A running node delays the first submission by two heartbeats, at most 1 s.

**Tests.** The scenario `known/settle_from_hung_node`, also with `--challenge`.
