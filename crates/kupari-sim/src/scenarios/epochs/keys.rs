//! Owners freeze and replace node keys.

use kupari_protocol::message::{FailoverMessage, NodeMessage, SignedRequest};
use kupari_replication::WitnessRequest;
use kupari_types::ledger::{FraudProof, WriterRecord};
use kupari_types::{KeyVersion, NodeKeys, PaymentList};

use super::*;
use crate::crypto::create_key_record;

pub(super) fn get_owner_keys(account: AccountId) -> SecretKeys {
    SecretKeys::from_seed(&Digest::compute(Domain::KeyDerivation, &account).0)
}

impl Simulation {
    /// Freezes the key of `member`, and replaces it by `next_version`. Returns once a block shows that.
    pub(super) fn change_key(
        &mut self,
        member: AccountId,
        next_version: Option<KeyVersion>,
    ) -> Outcome {
        let hosts = self.get_hosts(member);
        if hosts.len() == 2 && !self.membership.registry.is_key_frozen(member) {
            let version = self.membership.registry.iter_signing_keys(member).count() as KeyVersion;
            hosts.iter().for_each(|&host| self.hosts[host].awaited_key_version = Some(version));
        }
        let create_keys = |version: KeyVersion| {
            let old_keys = RecordingSigner::from_version(member, version - 1);
            let secrets = self
                .membership
                .registry
                .create_signer(member, version - 1, old_keys)
                .list_secrets();
            let keys = RecordingSigner::from_version(member, version);
            Box::new(NodeKeys::new(&create_key_record(member, version), keys.as_ref(), secrets))
        };
        let owner_key = Some(get_owner_keys(member).get_public_key());
        let action =
            OwnerAction::ChangeNodeKey { owner_key, node_keys: next_version.map(create_keys) };
        self.repeat_until("a key change", |simulation| {
            simulation.membership.roster().find_key_version(member) == next_version
                || simulation.submit_as_owner(member, action.clone()).is_err()
        })
    }

    /// Replaces the key of `member`, and restarts its nodes with that one after another, `delay_ms` apart.
    pub(super) fn rotate_keys(&mut self, member: AccountId, delay_ms: u64) -> Outcome {
        let key_version = self.membership.registry.iter_signing_keys(member).count() as KeyVersion;
        self.change_key(member, Some(key_version))?;
        for host in self.get_hosts(member) {
            self.hosts[host].key_version = key_version;
            self.repeat_until("a restart", |simulation| {
                simulation.crash_process(host);
                simulation.hosts[host].process.is_none()
            })?;
            self.start_process(host)?;
            self.run_for(delay_ms)?;
        }
        Ok(())
    }

    fn is_alarm_raised(&self, member: AccountId) -> bool {
        let mut processes =
            self.groups[member.index()].hosts.iter().flat_map(|&it| &self.hosts[it].process);
        processes.any(|process| process.node.get_status().is_key_used_elsewhere)
    }

    /// Returns a payment of the whole `amount` that continues the chain of `victim`, signed with its first key.
    fn forge_batch(&self, victim: AccountId, amount: u64) -> Batch {
        let payments = PaymentList::new([(BYZANTINE, amount)]);
        let tip = self.checker.chains.cut().get_tip(victim);
        let header =
            tip.create_payment_header(&payments, Digest::default()).expect("the payment is valid");
        Batch::new(header.sign(&self.membership, RecordingSigner::new(victim).as_ref()), payments)
    }
}

#[test]
fn single_node_pair_and_trio_pay_within_five_blocks_of_each_replacement() -> Outcome {
    for seed in [1, 2] {
        let mut config = create_config(4, 0);
        config.seed = seed;
        for (member, node_count) in config.members.iter_mut().zip([1, 2, 3, 3]) {
            member.node_count = node_count;
        }
        let mut simulation = start_network(config)?;
        for member in [0, 1, 2, 1].map(AccountId) {
            simulation.pay_and_wait(member, AccountId(3))?;
            simulation.rotate_keys(member, 0)?;
            let height = simulation.ledger.view().governance.epoch_height;
            let index = simulation.groups[member.index()].client.add_payment(AccountId(3), 1);
            let start_height = simulation.ledger.view().height.max(height);
            while simulation.groups[member.index()].client.payments[index]
                .get_saved_sequence()
                .is_none()
            {
                assert!(simulation.ledger.view().height < start_height + 5, "member {member}");
                simulation.run_for(100)?;
            }
            simulation
                .wait_for("the handover", |it| !it.membership.roster().has_pending_key_change())?;
        }
        // The quorum needs all three new keys.
        simulation.crash_member(AccountId(3));
        simulation.pay_and_wait(PAYER, PAYEE)?;
        simulation.finish()?;
        assert!(simulation.groups.iter().all(|group| group.client.feed.has_all_details()));
    }
    Ok(())
}

#[test]
#[should_panic(expected = "blocks for its first payment")]
fn new_key_pays_within_five_blocks_while_a_handover_is_stalled() {
    let count_blocks = || -> Outcome<u64> {
        let (mut simulation, member) = (start_with_cheater(7)?, AccountId(6));
        simulation.crash_member(PAYEE);
        simulation.propose_next_batch(&[(PAYEE, DEPOSIT)], &[1, 3, 4, 5].map(AccountId))?;
        simulation.pass_motion(Motion::SetFaultTolerance(3))?;
        simulation.start_member(PAYEE)?;
        simulation.wait_for_epoch(1)?;
        simulation.rotate_keys(member, 0)?;
        let start_height = simulation.ledger.view().height;
        simulation.pay_and_wait(member, PAYEE)?;
        Ok(simulation.ledger.view().height - start_height)
    };
    let block_count = count_blocks().unwrap();
    assert!(block_count <= 5, "the new key needed {block_count} blocks for its first payment");
}

#[test]
fn thief_raises_the_alarm_and_pays_nothing_after_the_freeze() -> Outcome {
    let mut simulation = start_with_cheater(7)?;
    simulation.pay_and_wait(PAYER, PAYEE)?;
    // Its own log lacks the thief's payment.
    simulation.checker.note_rollback(PAYER);
    let endorsers = Vec::from_iter(simulation.iter_honest_members().filter(|&it| it != PAYER));
    let batch = simulation.forge_batch(PAYER, 5).into();
    let bundle = simulation.propose_bundle(BYZANTINE, vec![batch], &endorsers);
    simulation.run_for(300)?;
    simulation.reveal_certificate(&bundle, &[&endorsers[..], &[PAYER]].concat())?;
    simulation.wait_for("the alarm", |simulation| simulation.is_alarm_raised(PAYER))?;

    simulation.change_key(PAYER, None)?;
    simulation.wait_for_epoch(2)?;
    for has_replacement in [false, true] {
        let skip = simulation.checker.chains.cut().create_skip_header(PAYER, 0, [7; 16]);
        let signed = skip.sign(&simulation.membership, RecordingSigner::new(PAYER).as_ref());
        let batch = Batch::new(signed, PaymentList::new([])).into();
        if has_replacement {
            simulation.change_key(PAYER, Some(1))?;
            simulation.wait_for_epoch(4)?;
        }
        let bundle = simulation.propose_bundle(BYZANTINE, vec![batch], &endorsers);
        simulation.run_for(1_000)?;
        assert!(simulation.create_certificate(&bundle).is_none());
        assert!(endorsers.iter().all(|&endorser| simulation.get_lock(endorser, PAYER).is_none()));
    }
    simulation.crash_member(PAYER);
    simulation.get_hosts(PAYER).into_iter().for_each(|host| simulation.hosts[host].key_version = 1);
    simulation.start_member(PAYER)?;
    simulation.pay_and_wait(PAYER, PAYEE)?;
    assert!(!simulation.is_alarm_raised(PAYER));
    Ok(())
}

#[test]
fn fork_by_a_key_that_was_replaced_long_ago_slashes_nobody() -> Outcome {
    let mut simulation = start_with_cheater(4)?;
    simulation.pay_and_wait(PAYER, PAYEE)?;
    let sign_fork = |simulation: &Simulation| {
        [1, 2].map(|it| simulation.forge_batch(PAYER, it).signed().clone())
    };
    let old_fork = sign_fork(&simulation);
    simulation.rotate_keys(PAYER, 0)?;
    simulation.pay_and_wait(PAYER, PAYEE)?;
    simulation.wait_for("the end of the evidence", |simulation| {
        simulation.ledger.view().governance.evidence_expiries.is_empty()
    })?;
    for fork in [old_fork, sign_fork(&simulation)] {
        let proof = Transaction::SubmitFraudProof(FraudProof::DoubleSpend(fork.into()));
        simulation.submit_as_member(BYZANTINE, proof);
        simulation.run_for(3_000)?;
    }
    assert!(!simulation.ledger.view().get_account(PAYER).is_slashed);
    simulation.pay_and_wait(PAYER, PAYEE).map(drop)
}

#[test]
fn pair_fails_over_with_its_new_key_after_a_thief_has_stored_the_highest_ballot() -> Outcome {
    let mut config = create_config(4, 0);
    config.members[PAYER.index()].node_count = 2;
    let mut simulation = start_network(config)?;
    let record = WriterRecord { ballot: u64::MAX, ..WriterRecord::default() };
    let request = WitnessRequest::Store(record);
    let message = SignedRequest::get_signed_message(&simulation.membership, &request);
    let signed = SignedRequest { request, signature: RecordingSigner::new(PAYER).sign(&message) };
    let message = PeerMessage::Node(NodeMessage::Failover(FailoverMessage::Request(signed).into()));
    let leader = simulation.find_leader(PAYER).unwrap();
    for witness in [0, 2, 3].map(AccountId) {
        simulation.send_to_all_nodes(leader, witness, message.clone(), 0);
    }
    simulation.crash_member(PAYER);
    let expected = simulation.ledger.view().get_account(PAYER).writer_record;
    simulation.submit_as_member(PAYER, Transaction::SwapWriterRecord { expected, record });
    simulation
        .wait_for("the swap", |it| it.ledger.view().get_account(PAYER).writer_record == record)?;
    let witness_table =
        &simulation.hosts[simulation.get_hosts(PAYEE)[0]].disk.durable.witness_table;
    assert_eq!(witness_table.get_record(PAYER), Some(record));

    simulation.rotate_keys(PAYER, 0)?;
    simulation.pay_and_wait(PAYER, PAYEE)?;
    simulation.crash_process(simulation.find_leader(PAYER).unwrap());
    simulation.pay_and_wait(PAYER, PAYEE)?;
    simulation.finish()
}

#[test]
fn new_nodes_without_the_log_lose_no_hidden_certificate_that_the_old_ones_have_signed() -> Outcome {
    let mut simulation = start_with_cheater(4)?;
    simulation.propose_next_batch(&[(AccountId(3), 5)], &[PAYER, PAYEE])?;
    simulation.checker.note_rollback(PAYER);
    simulation.replace_disk(simulation.get_hosts(PAYER)[0], DiskImage::default());
    simulation.rotate_keys(PAYER, 0)?;
    check_hidden_certificate_survives_rotation(&mut simulation)
}

#[test]
fn pair_that_reports_no_rollback_loses_no_hidden_certificate_that_its_sole_writer_has_signed()
-> Outcome {
    let mut config = create_config(4, 1);
    config.members.iter_mut().for_each(|member| member.node_count = 1);
    (config.members[PAYER.index()].node_count, config.tuning.finish_delay_ms) = (2, 10_000_000);
    let mut simulation = start_network(config)?;
    simulation.certify_publicly(&[])?;
    let hosts = simulation.get_hosts(PAYER);
    // No header shows that the other node writes alone.
    simulation.set_filter(|from, to, message| {
        from != PAYER || to == BYZANTINE || matches!(message, PeerMessage::Node(_))
    });
    simulation.crash_process(hosts[1]);
    simulation.run_for(7_000)?;
    let bundle = simulation.propose_next_batch(&[(AccountId(3), 5)], &[PAYER, PAYEE])?;
    assert!(simulation.create_certificate(&bundle).is_some());
    simulation.checker.note_rollback(PAYER);
    simulation.replace_disk(hosts[0], DiskImage::default());
    simulation.network.filter = None;
    simulation.rotate_keys(PAYER, 0)?;
    // The pair needs every other member as a witness.
    simulation.wait_for("a leader", |it| it.find_leader(PAYER).is_some())?;
    simulation.run_for(500)?;
    let state = simulation.hosts[hosts[1]].process.as_ref().unwrap().node.get_committed_state();
    assert!(state.abstains_on_active(BYZANTINE));
    check_hidden_certificate_survives_rotation(&mut simulation)?;
    simulation.run_for(10_000)?;
    assert!(simulation.report.counts.contains_key("restart reported"));
    assert!(!simulation.report.counts.contains_key("rollback reported"));
    Ok(())
}

fn check_hidden_certificate_survives_rotation(simulation: &mut Simulation) -> Outcome {
    // Without the abstention, the new nodes and member 3 would complete this seal.
    simulation.crash_member(PAYEE);
    simulation.submit_as_member(BYZANTINE, Transaction::RequestSeal { generation: 0 });
    simulation.run_for(2_000)?;
    simulation.submit_as_member(BYZANTINE, Transaction::ReportSeals(vec![(BYZANTINE, 1)]));
    simulation.run_for(5_000)?;
    assert!(simulation.ledger.view().get_account(BYZANTINE).seal.is_some());
    simulation.start_member(PAYEE)?;
    simulation
        .wait_for("the payment", |it| it.ledger.view().get_account(BYZANTINE).accepted_outflow == 5)
}

#[test]
fn pair_that_loses_a_disk_and_replaces_its_key_reports_a_rollback_only_if_that_node_wrote_alone()
-> Outcome {
    for (lost_index, has_written_alone) in [(0, false), (1, false), (0, true), (1, true)] {
        let mut config = create_config(4, 0);
        config.members[PAYER.index()].node_count = 2;
        let mut simulation = start_network(config)?;
        simulation.pay_and_wait(PAYER, PAYEE)?;
        simulation.run_for(2_000)?;
        let hosts = simulation.get_hosts(PAYER);
        let (lost_host, intact_host) = (hosts[lost_index], hosts[1 - lost_index]);
        simulation.crash_process(intact_host);
        if has_written_alone {
            let index = simulation.groups[PAYER.index()].client.add_payment(PAYEE, 5_000);
            simulation.wait_for("the acceptance", |it| {
                it.groups[PAYER.index()].client.payments[index].get_rank() > 0
            })?;
            simulation.checker.note_rollback(PAYER);
        }
        simulation.replace_disk(lost_host, DiskImage::default());
        simulation.rotate_keys(PAYER, 0)?;
        simulation.pay_and_wait(PAYER, PAYEE)?;
        simulation.finish()?;
        assert_eq!(simulation.report.counts.contains_key("rollback reported"), has_written_alone);
    }
    Ok(())
}

#[test]
fn queue_of_a_sole_writer_survives_its_disk_and_a_new_key() {
    let mut config = create_config(4, 0);
    config.members[PAYER.index()].node_count = 2;
    let mut simulation = start_network(config).unwrap();
    let hosts = simulation.get_hosts(PAYER);
    simulation.crash_process(hosts[1]);
    let index = simulation.groups[PAYER.index()].client.add_payment(PAYEE, 5_000);
    simulation
        .wait_for("the acceptance", |it| {
            it.groups[PAYER.index()].client.payments[index].get_rank() > 0
        })
        .unwrap();
    // The client's retry would hide the loss.
    simulation.groups[PAYER.index()].client.payments.pop();
    simulation.checker.note_rollback(PAYER);
    simulation.replace_disk(hosts[0], DiskImage::default());
    simulation.rotate_keys(PAYER, 0).unwrap();
    simulation.run_for(30_000).unwrap();
    let state = simulation.hosts[hosts[1]].process.as_ref().unwrap().node.get_committed_state();
    assert!(simulation.report.counts.contains_key("rollback reported"));
    assert_eq!(state.list_unfinished_payments().len(), 1, "the queued payment is lost");
}

/// Runs the random faults, load and Byzantine members of `seed` while honest members replace their keys.
fn run_rotations(seed: u64) -> Outcome {
    let mut config = Config::from_seed(seed, Some(7));
    config.members.iter_mut().for_each(|it| it.behaviors.retain(|&it| it != Behavior::Twins));
    (config.shape, config.parameters.closing_window_blocks) = (None, 1_000);
    let mut simulation = Simulation::new(config)?;
    simulation.queue.schedule(0, Event::InjectFault);
    let members = Vec::from_iter(simulation.iter_honest_members());
    for index in [0, 1, 0] {
        simulation.run_for(simulation.config.fault_phase_ms / 5)?;
        if seed.is_multiple_of(3) {
            simulation.change_key(members[index], None)?;
        }
        simulation.rotate_keys(members[index], seed % 5 * 400)?;
    }
    simulation.run_for(simulation.config.fault_phase_ms / 4)?;
    simulation.finish()
}

#[test]
fn promises_hold_across_rotations_under_random_faults() {
    run_seeds(700, run_rotations);
}

/// The checker fails if an honest member bans another. Each wiped member hears from its peers before the ledger.
#[test]
fn wiped_member_bans_nobody_in_a_network_with_light_accounts_and_replaced_keys() -> Outcome {
    (1..=6).try_for_each(wipe_members_after_key_replacements)
}

fn wipe_members_after_key_replacements(seed: u64) -> Outcome {
    let mut config = create_config(6, 0).with_light_accounts(3);
    config.seed = seed;
    config.members.iter_mut().for_each(|member| member.node_count = 1);
    let (mut simulation, members) = (start_network(config)?, [0, 1, 2, 3, 4, 5].map(AccountId));
    for member in [PAYER, PAYEE] {
        simulation.rotate_keys(member, 0)?;
        simulation
            .wait_for("the handover", |it| !it.membership.roster().has_pending_key_change())?;
    }
    for member in [0, 3, 4, 5].map(AccountId) {
        simulation.crash_member(member);
        simulation.ledger.disconnected_hosts.extend(simulation.get_hosts(member));
        simulation.restore_member(member, DiskImage::default())?;
        let payers = Vec::from_iter(members.into_iter().filter(|&it| it != member));
        for _ in 0..20 {
            simulation.submit_payment_from_each(&payers);
            simulation.run_for(100)?;
        }
        simulation.ledger.disconnected_hosts.clear();
        simulation.wait_for("its votes", |it| it.checker.is_voting(member))?;
        simulation.pay_and_wait(member, PAYER)?;
    }
    simulation.finish().map(drop)
}
