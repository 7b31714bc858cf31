# A member that lost a write quorum did not abstain

**Found by** three models, which tested the known limits, the operator's procedures and recorded client histories.

**Symptom.** One node of a trio was stale, and the other two were wiped, restored or declared lost. Or a pair's sole writer was declared lost. The member went on
from the stale log without `member.rolled_back`. It endorsed a second payment of one deposit, and paid a payment whose cancellation it had confirmed.

**Cause.** A recovery was a rollback only if the *best* log was restored, so empty disks and a stale winner never counted. Quorums were counted among the nodes that
`lost_replicas` left, and a pair's survivor ignored the register.

**Fix.** `replica/rollback.rs` has the one rule: a recovery is a rollback if a write quorum that can have committed last has no intact log.

- Each term records its node list in its nonce, which outlasts compaction and changes no encoding. So the rule sees the quorums from before a change of `lost_replicas`, once.
- A sole survivor claims the register, which shows whether the lost node wrote alone.
- A restored or empty log becomes intact when its node is promoted, not when it first grows. The first version kept that in memory, and a model that tested it got a double
  spend by restarting a node during its refill. So the restore marker now lasts until the promotion, and no longer.
- Empty logs are intact while no commit is known, so a power loss during the first start is no rollback.

**Cost.** A trio that loses two disks abstains and holds its queue even if the third is current, because nothing shows that. Two such members of four stop the network. A sole survivor
needs a quorum of members for its first start. Terms of earlier releases name no nodes, so a trio that already runs on one node reports one rollback at the upgrade.

**Tests.** `recovery_is_a_rollback_exactly_if_a_write_quorum_has_no_intact_log` tries each combination of intact, empty, restored and lost nodes.
`losing_and_replacing_one_node_at_a_time_is_no_rollback` and `power_loss_during_the_first_start_is_no_rollback` check the opposite error. The scenarios are
`stale_survivor_allows_double_spend`, `restore_behind_stale_sibling_pays_cancelled` and `restore_with_stale_sibling`.

Its scenarios include `known/fewer_addresses_pays_cancelled`, `known/interrupted_refill_counts_as_intact`, `known/restore_marker_outlives_rejoin` and
`known/seeded_sibling_reports_rollback`.
