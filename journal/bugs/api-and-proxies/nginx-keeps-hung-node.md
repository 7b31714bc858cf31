# The shipped nginx settings never skipped a hung node

**Found by** a model that tested the clients.

**How it showed.** With one follower of three paused, every sign-in to the console failed, as did up to 3 of 150 `kupari balance` commands.

**Cause.** Clients give up after 15 or 20 s, before nginx's 75 s, so nginx neither repeated the request nor marked the node as failed.

**Fix.** The console's files, `/v1/status`, `/v1/members`, `/v1/token` and `/v1/balance` have a timeout of 12 s, between the node's 10 s and the clients' 15 s.

**Cost.** A request that meets the hung node still waits for 12 s, and nginx skips that node for only 10 s. Other paths keep the long timeout, and depend on the client's retries. HAProxy has health checks, and neither limit.

**Tests.** `known/console_blocked_behind_nginx`, and `known/commands_fail_behind_shared_nginx`, which can pass by chance without the fix.
