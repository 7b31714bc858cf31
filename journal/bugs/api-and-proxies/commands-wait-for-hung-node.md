# Commands did not move on from a hung node, or from a rate limit

**Found by** a model that tested the clients.

**How it showed.** Behind nginx, one paused follower failed every run. `kupari statement` waited an hour for a paused node. A run with a low rate
limit stopped at the same row each time.

**Cause.** One timeout used up `--retry-timeout`, so a single URL got one attempt. An export had only a timeout for the whole. A rate limit's delay
counted as a failure.

**Fix.** A call has at least three attempts, and sleeps for a rate limit's delay without counting it. An export fails after 60 s of silence, and the
command first selects a node that answers.

**Cost.** With one URL of a hung node, a command fails after three timeouts. Behind nginx, each call that meets the hung node still waits for its
timeout.

**Tests.** The scenarios `clients/nginx_hung_node_blocks_runs`, `clients/statement_hangs_on_paused_node` and `known/rate_limited_run_never_finishes`.

A model that tested this fix showed that a delay below the 200 ms pause still counted (`known/short_rate_limit_delay_counts`). The whole pause is now exempt.
