# After a short stall, nginx refused requests although a node answered

**Found by** a model that tested [the probe](nginx-waits-for-hung-node.md), which caused it.

**How it showed.** One node of a pair was stopped, and the other was paused for 4 s. nginx then answered 502 until 10 s after the probe had failed.

**Cause.** A probe that times out marks its node as failed for 10 s, and nginx tries no node once all are marked.

**Fix.** nginx's own 502 leads to a second group with the same addresses and `max_fails=0`. A new probe tries them in turn, and the request goes to the one that answered. The event stream does the same.

| Rejected | Why |
|---|---|
| A shorter `fail_timeout` | It only shortens the refusals, and more requests wait for a hung node |
| `backup` servers | nginx does not allow them with `hash` |
| The second group without a probe | A request could wait 75 s for a node that is still hung |

**Cost.** The file lists each address twice. While every node is marked, a request opens its own connections, and may wait 3 s for each hung node.

**Tests.** The scenario `known/nginx_probe_refuses_healthy_nodes`, also with `--hung` and `--all`.
