# nginx kept sending requests to a partitioned node

**Found by** a model that tested the clients.

**How it showed.** While one node of a trio was cut off from the others, a third of all requests got 503, and `kupari status` said that the member cannot pay.

**Cause.** The probe requested `/livez`, which that node passes. The command took the node's state for the member's.

**Fix.** The probe requests `/readyz?scope=node`. After a 503, the request takes the fallback, whose probe looks for a ready node. The command says
"cannot pay" only if a leader has answered.

The first attempt let a 503 mark the node as failed. With a paused leader, that marked the healthy followers too: 15 requests took over 2 s instead of 5, and two timed out.

**Cost.** While no node is ready, a request probes all of them, and waits 3 s for each hung one. The status and the console's files are exempt.

**Test.** `known/nginx_routes_to_unready_node`.
