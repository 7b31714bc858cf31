# HAProxy hid the status and the console without a leader

**Found by** a model that compared the code with the documentation of what it uses.

**Symptom.** With two nodes of a trio down, the console got 503, and `kupari status` could not name the cause.

**Cause.** The only backend checked readiness, which then fails on every node.

**Fix.** A second backend checks `/livez`, and serves while the first has no node. The StatefulSet has a Service for unready pods, which was not run.

**Tests.** The scenario `review/haproxy_hides_status_without_leader`.
