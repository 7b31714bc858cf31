# A stale node took over after the witnesses had lost their tables

**Found by** a model that read the register's code, and reproduced on real processes.

**How it showed.** A pair's follower was paused, and its leader accepted a payment alone and died. Every witness restarted without its `witness` files. The follower resumed, and led without that payment.
Old tables had the same effect.

**Cause.** A node reads a missing table as empty, and no running node had the sole writer's record any more.

**Fix.** A sole writer shows a change only after a later header is certified, so a quorum has that header in its logs. Each witness now replies with the pair's latest signed header.
A header is committed before it is signed. So a node whose log lacks it is stale, and continues only with its sibling. A log that ends in a recovery is exempt, because a recovery expects forgotten headers.
So is a node whose own table says that it wrote alone: its disk is old, and it must still resume and report the rollback. The first version missed that, and
`lone_node_that_forgets_a_hidden_header_is_not_slashed` failed.

The sole writer would then have waited for the stale node, because no record names it. It resumes alone if its own table says that it wrote alone, and a quorum reports no record of its ballot.
That cannot happen with at most f faulty witnesses.

**Rejected.**

- Silence of a witness without a table. It cannot tell that from a first start, and does not notice an old table.
- Counting only witnesses that have some record. A stale leader sends its own record when it reconnects, and a witness that was merely offline would not count.
- Copying each record to the ledger. That leaves the time until the next block, and a resumed node claims before it reads one.

**Cost.** A field in the reply, in wire version 6.

**Limits.** If the witnesses that reply have lost that header too, more than f members have been rolled back, and nothing shows that the node is stale. That case is [open](witnesses-lose-tables-and-logs.md).
Both exemptions, and relayed claims, had gaps that a [later fix](stale-node-passes-header-check.md) closed. A stalled table is harmless: a witness replies only once its table is durable, which `reply_is_complete_only_once_a_majority_of_disks_have_the_request` checks.

**Tests.** `stale_node_waits_for_the_sole_writer_although_no_witness_has_its_record` in the simulator, `node_whose_log_lacks_a_header_continues_only_with_its_sibling`,
`sole_writer_resumes_without_its_record_only_if_its_disk_names_it`, and the scenario `known/lost_witness_tables` with `--all`, `--old` and `--stale-leader`.
