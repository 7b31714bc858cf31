# A rejection after a proxy's repeat hid the first attempt

**Found by** a model that reviewed the clients, by reading.

**Symptom.** A node read a submission and failed. The shipped nginx or HAProxy repeated it on a sibling, which answered 401. The client took the payment for not made.

**Cause.** A 4xx says that the request was not executed, which holds only for the node that sends it.

**Fix.** Both proxies answer 502 instead, if they have repeated a change. Not repeating at all was tried first, but then every failure of a node reaches the clerk in the console.
Another model then noted that nginx repeats `PUT` and `DELETE` by itself, so their paths have a location of their own.

**Cost.** A client repeats such a call once more. nginx no longer repeats a change after 75 s without an answer. Operators must copy the files again.

**Test.** `clients/proxy_repeat_hides_first_attempt`, also with `--haproxy`.
