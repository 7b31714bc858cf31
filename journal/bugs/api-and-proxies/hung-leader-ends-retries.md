# A command failed although the member had a new leader

**Found by** a model that tested the clients.

**How it showed.** The leader hung, and was the last URL. Both followers answered 503, the leader used up `--retry-timeout`, and the command failed.

**Cause.** The client compared the end of a round of attempts with its timeout.

**Fix.** It compares the time of the round's first answer from a node, if there is one. So a node that answered in time is asked again.

**Cost.** A failing call can take one more round: 200 ms, plus a request timeout for each hung node.

**Tests.** `known/hung_leader_ends_retries` and `answering_nodes_get_one_more_round_after_a_hung_node`.
