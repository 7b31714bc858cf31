# A pair's survivor reported a rollback once it had the only address

**Found by** a model that tested [the previous fix](reduced-pair-reports-rollback.md).

**Symptom.** Node 0 was declared lost, and node 1 paid alone. Its data then became that of the only address, and the member reported a rollback and held its queue.
So did a node that had been stopped while its takeover waited for a block.

**Cause.** The only address has index 0, while records and terms name the former index. The node inferred that they were its own from the flag of a pair's sole writer.
Neither a sole survivor nor an unfinished claim sets that flag. It could also be one sync late, and then hid a rollback.

**Fix.** The `witness` file stores the node's index whenever the node has a leader. A node with one address takes the records and the one-node terms of that index for its own,
until it has committed a term. A takeover does not change the index, so its sync races with none.

**Cost.** One or two bytes in the `witness` file, in data version 6. A node without that index, as at the first start after an upgrade, takes a pair's unshared record for its sibling's, and reports a rollback.

**Tests.** `sole_survivors_log_is_no_rollback_for_the_only_address_unless_another_node_copied_it`, `table_of_data_version_5_keeps_its_sole_writer_flag`, and the scenario
`known/reduced_survivor_reports_rollback`, also with `--claim`.
