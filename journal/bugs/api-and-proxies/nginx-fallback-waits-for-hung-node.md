# nginx's fallback sent requests to a node whose probe had failed

**Found by** a model that tested [the previous fix](nginx-probe-refuses-healthy-nodes.md).

**How it showed.** While one node of a pair hung and the other restarted, 3 of 20 requests got no response in 40 s.

**Cause.** The fallback used the last address that its probe had tried, whatever the result.

**Fix.** It does so only after a status of 200, and otherwise answers 502 at once.

**Cost.** None known.

**Tests.** `known/nginx_fallback_waits_for_hung_node`.
