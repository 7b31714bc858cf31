# Connections ignored changes in the network

**Found by** a model that tried ordinary changes of a production network.

| Symptom | Cause | Fix |
|---|---|---|
| Settlement stopped when the ledger's proxy changed its certificate authority. | The system's roots were loaded once per process. | They are loaded at each handshake with a proxy. Connections last long, so no cache is needed. |
| Settlement stopped when the ledger's name moved and the old proxy answered 502. | Retries kept the pooled connection alive, so the name was never resolved again. | A server error, or a response that is not the ledger's, discards the pool. A maximum age for all connections was rejected, because a member would lose its authenticated connection during a flood. |
| An IPv6 address that dropped packets added 3 s to a failover. | Addresses were tried one after another. | Attempts start 100 ms apart, and the first success wins. |

A half-closed request still gets no response. Accepting it would hide readers that have disconnected, so the manual states the rule.
