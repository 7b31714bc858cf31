# A stale node of a pair passed the header check

**Found by** a model that tested [the header check](lost-witness-tables.md). That fix's journal named the relayed case, and reading the code gave the late flag.

**Symptom.** Every witness lost its table while a pair's sole writer was down. The other node took over, and a payment that had got 202 was gone.

| Cause | Fix |
|---|---|
| A node that an obsolete record named stored the flag of a sole writer. After a restart, that flag exempted it from the check. | Such a record only lets the running process reply as a witness. The table gets the flag when the node leads alone. |
| A former sole writer kept that flag if it crashed before the table's sync, or if its own table was old. | The lowest bit of a session says which node opened it. The flag exempts a node only for a header that it built itself. |
| A log that ended in a recovery was exempt, although the sibling may have finished that recovery alone. | A recovery is exempt only while the node leads it alone. The headers that it has seen by then stay exempt. |
| A stale leader fetched the header from a peer before a witness replied, so its log had it. The simulator found this. | An uncommitted entry counts only if it built that header. |
| A claim that the sibling relays gets no header. | A voter whose sibling has an intact log of a later ballot becomes a learner, so the two recover jointly. |

**Rejected.**

- No exemption for a former sole writer. One that is reverted to a volume snapshot would wait for a sibling that has nothing to add.
- Promoting the sibling only once the flag's removal is durable. A joint recovery would need the same wait, and a hung disk would then block it.
- The ballot in the session, which would order a header against a log exactly. It leaves too few random bits.

**Cost.** A node that loses its sibling during the recovery from a rollback, before it has fetched the forgotten headers, waits for that sibling. It was not ready before either.
So may a sole writer that is reverted to a snapshot before its first session of this version. A session has 63 random bits instead of 64, and its format is unchanged.

**Tests.** `recovering_stale_node_waits_although_no_witness_has_a_record` in the simulator, `stale_voter_does_not_take_over_through_the_uplink_of_the_restarted_sole_writer`, and the scenarios
`known/recovering_stale_node_takes_over` and `known/restarted_stale_node_takes_over`, also with `--old` and `--own-table`.
The earlier simulator test let the paused node's inbox receive the sole writer's record, so it never needed the header. It now isolates that node.
