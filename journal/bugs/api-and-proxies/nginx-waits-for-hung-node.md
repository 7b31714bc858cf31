# Behind nginx, a request waited for a hung node until the client gave up

**Found by** a model that tested [the first fix](nginx-keeps-hung-node.md).

**How it showed.** With one follower paused, a read of the balance took 12 s, and a payment got no answer within the client's timeout.

**Cause.** nginx has no health check, and a request may rightly take 70 s, so no response timeout can tell a hung node from a waiting one.

**Fix.** Each request is preceded by a subrequest for `/livez` with a timeout of 3 s. Both are balanced by the hash of `$request_id`, so they choose the same node, and a probe that times out
marks that node as failed for the request too. Choosing the node with a variable instead would lose nginx's retries and its idle connections.

**Cost.** One more round trip to the node per request, and the module `auth_request`, which the usual packages have. If every node missed a probe, nginx [answered 502 for up to 10 s](nginx-probe-refuses-healthy-nodes.md).
A request that is already in progress when its node hangs still waits for the earlier timeouts.

**A second fault.** The scenario failed once. If nginx stopped skipping the hung node between a probe and its request, the hash sent the request there. Mock nodes with a
probe of 1 s reproduced that in the first run, for 8 of about 300 requests. Each node now has a group in which it is first and the others are backups, and the probe's address selects
the group. That keeps the retries and idle connections, and makes the file list each address seven times.

**Tests.** The scenarios `clients/nginx_waits_for_hung_node` and `clients/nginx_request_leaves_probed_node`.
