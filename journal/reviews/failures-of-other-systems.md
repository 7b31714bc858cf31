# Known failures of other systems

Each of these happened to a deployed system or a library, and has a regression test here.
`cargo test --workspace NAME` runs one. Capitalized names are checks of the [simulator](../../internals/testing.md),
which run after every step of every seed.

| | Failure | Tests |
|---|---|---|
| 1 | After a timeout a Sui client signed a different transaction, and the split votes locked its funds. | `retry_during_failover_finishes_once`, `ConflictingSignatures`, `payer_with_split_locks_keeps_them_and_leaves_by_the_ledger` |
| 2 | A Linera client retried an invalid block forever, and a new proposal overwrote a lock. | `unfunded_payment_blocks_nothing_and_is_paid_when_funds_arrive`, `bad_request_names_its_field_and_uses_no_id_or_sequence_number`, `payer_with_split_locks_keeps_them_and_leaves_by_the_ledger` |
| 3 | An Ethereum operator's old signer came back after a failover, and both signed. | `paused_leader_neither_signs_nor_acknowledges`, `leader_without_siblings_is_replaced_or_writes_alone`, `ConflictingSignatures` |
| 4 | A validator did not persist what it had signed, and signed again after a restart. | `Durability`, `node_whose_syncs_fail_says_so_and_resumes_by_itself`, `nothing_is_written_or_reported_after_a_failed_write_or_sync` |
| 5 | Restart instructions replaced validators' last-signed state with a snapshot's. | `sole_writer_restored_after_signing_a_hidden_header_is_not_slashed`, `restored_queue_is_not_paid_again_when_every_disk_is_rolled_back`, `every_command_works_as_written` |
| 6 | A Lightning node restored from an old backup published its stale state, and recovery needed a silent peer. | `stale_checkpoint_neither_lowers_credit_nor_slashes_its_sender`, `one_stopped_node_settles_from_its_data_directory`, `status_lists_the_payments_that_an_offline_payee_has_not_returned` |
| 7 | A Raft node rejoined with a wiped disk, and committed data could be lost. | `killed_leader_rejoins_with_an_intact_old_or_empty_disk`, `old_disk_and_lagging_node_do_not_form_a_majority` |
| 8 | Founding BLS keys needed no proof of possession, so one member could forge a quorum. | `rogue_key_would_forge_a_certificate_and_is_rejected`, `edited_registration_is_refused`. Keys enter only at genesis. |
| 9 | BLS code accepted the point at infinity, points outside the subgroup, or invalid shares with a valid sum. | `genesis_rejects_infinity_and_off_subgroup_points`, `certificate_rejects_infinity_and_off_subgroup_aggregates`, `cancelling_shares_are_invalid_alone_and_cannot_replace_a_signer`, `payments_continue_among_byzantine_payers_endorsers_and_peers` |
| 10 | Ed25519 batch verification accepted signatures that single verification rejected. | `single_and_batch_verification_agree_on_small_order_points`, `single_and_batch_verification_reject_a_non_canonical_scalar` |
| 11 | Polygon's bridge would have paid one exit once per encoding of its proof. | `bond_is_slashed_once_however_the_proof_is_repeated`, `withdrawal_is_paid_once_when_its_cut_matures`, `fuzz_ledger_types` |
| 12 | In Optimism's dispute game, a last-second move left the honest side no time. | `report_in_the_last_block_is_in_time`, `fork_or_decoy_in_the_last_block_does_not_replace_the_lock`, `answer_after_the_window_still_settles` |
| 13 | A Plasma exit queue had to be drained in one call, which outgrew a block. | `all_members_close_and_challenge_at_once_and_are_paid`, `spam_from_99_members_delays_a_checkpoint_10_blocks_and_a_proof_none` |
| 14 | Merkle trees hashed leaves like inner nodes, or kept their root when the last leaf was repeated. | `inner_node_is_not_a_leaf`, `repeated_last_leaf_changes_the_root`, `proof_binds_leaf_index_and_count` |
| 15 | Twilio's billing retried charges that had succeeded. | `id_sent_to_all_nodes_during_failover_pays_once`, `id_names_one_payment_on_every_node`, `DuplicatePayment` |
| 16 | Sui validators treated a conflict differently around garbage collection, and built different checkpoints. | `conflict_has_one_outcome_before_and_after_pruning_and_settlement`, `order_and_timing_of_checkpoints_do_not_affect_the_result` |
| 17 | A second crash during redb's repair could undo durable commits. | `no_durable_write_is_lost_at_any_failure_or_during_its_recovery`, `member_restarts_and_crashes_again_during_recovery` |
