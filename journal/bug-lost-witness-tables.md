# A stale node takes over after the witnesses have lost their tables (open)

**Found by** a model that read the register's code, and reproduced on real processes.

**How it showed.** A pair's follower was paused, and its leader accepted a payment alone and died. Every witness restarted without its `witness` files. The follower resumed, and led without that payment.

**Cause.** A node reads a missing table as empty, and no running node had the sole writer's record any more.

**Why it is open.** It takes more than f faulty witnesses. With one lost or old table and another witness down, the stale node waited, and the writer resumed with the payment. A witness could stay silent
after such a loss, but it cannot tell lost disks from a first start, and silence stops every pair after a restore of the network. No fix was attempted.

**Tests.** The scenario `known/lost_witness_tables`, also with `--old`. `--all` is an expected failure.
