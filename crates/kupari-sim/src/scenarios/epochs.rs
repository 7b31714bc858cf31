//! Handovers between committees.

mod ancestor_paths;
mod failed_ids;
mod hidden_certificates;
mod keys;
mod pairs;
mod queue_copies;
mod saved_ids;

use kupari_protocol::PeerMessage;
use kupari_protocol::message::{CatchUpMessage, CutUpdate, NodeMessage};
use kupari_types::crypto::{SecretKeys, Signer};
use kupari_types::ledger::{
    AccountStatus, DEMAND_BLOCK_COUNT, Motion, OwnerAction, OwnerRequest, Transaction,
};
use kupari_types::ledger::{ApplicationTerms, SignedTransaction};
use kupari_types::{AccountId, Batch, Certificate, Epoch, Head, MemberSet, MerkleTree};
use kupari_types::{Digest, Domain};

use super::{BYZANTINE, DEPOSIT, create_config, start_network};
use crate::Config;
use crate::byzantine::Behavior;
use crate::crypto::{RecordingSigner, get_ledger_keys};
use crate::disk::DiskImage;
use crate::faults::FaultKind;
use crate::report::{Outcome, require};
use crate::simulation::{BOND, Event, Simulation};

const PAYER: AccountId = AccountId(1);
const PAYEE: AccountId = AccountId(2);

impl Simulation {
    /// Executes the next request of `account`, unless the ledger is down.
    fn submit_as_owner(&mut self, account: AccountId, action: OwnerAction) -> Outcome {
        let request = OwnerRequest::new(&self.membership, self.ledger.view(), account, action);
        let signed = match self.ledger.view().governance.get_owner(account).key {
            Some(_) => request.sign(&self.membership, &keys::get_owner_keys(account)),
            None => request.sign(&self.membership, RecordingSigner::new(account).as_ref()),
        };
        let key_proof = signed.request.find_node_keys().map(|keys| {
            let signer = RecordingSigner::from_version(
                account,
                crate::crypto::get_key_version(&keys.signing_key),
            );
            kupari_types::KeyProof::new(&self.membership, account, keys, signer.as_ref())
        });
        let (version, reference_height) =
            (self.ledger.view().governance.upgrade.active_version, self.ledger.view().height);
        let transaction = Transaction::create_owner_request(signed, key_proof, version);
        let transaction = SignedTransaction { reference_height, transaction, authorization: None };
        self.ledger.server.submit_transaction(transaction).expect("the request is valid");
        Ok(())
    }

    fn pass_motion(&mut self, motion: Motion) -> Outcome {
        let (membership, motions) = (self.membership.clone(), vec![motion]);
        let committee_version = membership.get_committee_version();
        let action = OwnerAction::Vote { committee_version, motions };
        let voters = membership.committee.members().filter(|&it| motion != Motion::Evict(it));
        voters.into_iter().try_for_each(|voter| self.submit_as_owner(voter, action.clone()))
    }

    /// Has the issuer confirm the application of a new firm, and returns the motion to admit it.
    fn confirm_application(&mut self, name: &str) -> Outcome<Motion> {
        let keys = SecretKeys::from_seed(&Digest::compute(Domain::KeyDerivation, &name).0);
        let member = keys.create_member_record(name.to_owned(), DEPOSIT, BOND);
        let terms = ApplicationTerms {
            member,
            owner_key: None,
            addresses: ["host:1", "host:2"].map(str::to_owned).into(),
        };
        let digest = terms.compute_digest(&self.membership);
        let application = terms.sign(&self.membership, &keys);
        self.repeat_until("a confirmation", |simulation| {
            let version = simulation.ledger.view().governance.upgrade.active_version;
            simulation
                .submit_as_issuer(Transaction::create_confirmation(application.clone(), version));
            simulation.ledger.view().governance.applications.contains_key(&digest)
        })?;
        Ok(Motion::Admit(digest))
    }

    fn submit_as_issuer(&mut self, transaction: Transaction) {
        let (keys, height) = (get_ledger_keys(), self.ledger.view().height);
        let signed = SignedTransaction::sign(
            &self.membership,
            AccountId::ISSUER,
            keys.as_ref(),
            height,
            transaction,
        );
        self.ledger.server.submit_transaction(signed).expect("the transaction is valid");
    }

    /// Runs `attempt` once per second until it returns true. A restart of the ledger loses its queue.
    fn repeat_until(
        &mut self,
        description: &str,
        mut attempt: impl FnMut(&mut Self) -> bool,
    ) -> Outcome {
        self.wait_until(400_000, |simulation| {
            require!(
                attempt(simulation),
                Progress,
                "timeout while waiting for {description}: {:?}",
                simulation.ledger.view().governance
            );
            Ok(())
        })
    }

    /// Admits a firm, whose nodes start at once, and funds its wallet. Returns its account.
    fn admit_member(&mut self, name: &str) -> Outcome<AccountId> {
        let motion = self.confirm_application(name)?;
        self.repeat_until("an admission", |simulation| {
            simulation.membership.registry.find_account(name).is_some()
                || simulation.pass_motion(motion).is_err()
        })?;
        let member = self.membership.registry.find_account(name).expect("is admitted");
        self.submit_as_issuer(Transaction::Credit {
            id: Digest([member.0 as u8; 32]),
            member,
            amount: u64::MAX,
        });
        Ok(member)
    }

    fn wait_for_committee(&mut self, member: AccountId) -> Outcome {
        self.repeat_until("a larger committee", |simulation| {
            simulation.membership.committee.contains(member)
        })
    }

    fn wait_for_epoch(&mut self, epoch: Epoch) -> Outcome {
        self.wait_for(&format!("epoch {epoch}"), |simulation| {
            simulation.membership.epoch() >= epoch
        })
    }

    fn wait_for_bond(&mut self, member: AccountId) -> Outcome {
        self.wait_for("a bond", |simulation| simulation.membership.roster().is_unbonded(member))
    }

    fn list_generations(&self) -> Vec<u32> {
        self.ledger.view().accounts.iter().map(|account| account.generation).collect()
    }
}

/// Starts single nodes that finish no lock by themselves. [`BYZANTINE`] has opened its chain.
fn start_with_cheater(member_count: usize) -> Outcome<Simulation> {
    let mut config = create_config(member_count, 1);
    config.members.iter_mut().for_each(|member| member.node_count = 1);
    config.tuning.finish_delay_ms = 10_000_000;
    let mut simulation = start_network(config)?;
    simulation.certify_publicly(&[])?;
    Ok(simulation)
}

#[test]
fn two_of_five_leave_with_their_funds_and_bonds_and_the_rest_pay_without_them() -> Outcome {
    let mut config = create_config(5, 0);
    config.members[1].node_count = 2;
    let mut simulation = start_network(config)?;
    let leavers = [3, 4].map(AccountId);
    let amount = simulation.pay_and_wait(PAYER, leavers[0])?;
    let wallet = simulation.ledger.view().get_account(leavers[0]).wallet;
    leavers
        .iter()
        .try_for_each(|&member| simulation.submit_as_owner(member, OwnerAction::Leave))?;
    while simulation.membership.epoch() < 2 {
        simulation.pay_and_wait(PAYER, PAYEE)?;
    }
    leavers.into_iter().for_each(|member| simulation.crash_member(member));
    simulation.pay_and_wait(PAYER, PAYEE)?;
    simulation.wait_for_bond(leavers[0])?;
    let account = simulation.ledger.view().get_account(leavers[0]);
    assert_eq!((account.wallet - wallet, account.bond), (u128::from(DEPOSIT + amount + BOND), 0));
    assert_eq!(simulation.list_generations(), [0, 0, 0, 1, 1]);
    simulation.finish()
}

#[test]
fn cheater_that_remains_among_three_cannot_double_spend() -> Outcome {
    let mut simulation = start_with_cheater(4)?;
    simulation.submit_as_owner(AccountId(3), OwnerAction::Leave)?;
    while simulation.membership.epoch() < 2 {
        simulation.submit_as_member(BYZANTINE, Transaction::Ready);
        simulation.run_for(1_000)?;
    }
    simulation.run_for(2_000)?;
    for endorser in [PAYER, PAYEE] {
        let bundle =
            simulation.propose_next_batch(&[(endorser, DEPOSIT)], &[endorser, AccountId(3)])?;
        assert_eq!(simulation.checker.get_honest_endorsers(&bundle.build_tree().root()).len(), 1);
        assert!(simulation.create_certificate(&bundle).is_none());
    }
    Ok(())
}

#[test]
fn handover_waits_until_a_quorum_of_the_new_committee_is_ready() -> Outcome {
    let mut simulation = start_network(create_config(4, 0))?;
    simulation.crash_member(AccountId(0));
    simulation.submit_as_owner(AccountId(3), OwnerAction::Leave)?;
    simulation.run_for(30_000)?;
    simulation.pay_and_wait(PAYER, PAYEE)?;
    assert_eq!(simulation.membership.epoch(), 0);
    simulation.start_member(AccountId(0))?;
    simulation.wait_for_epoch(2)?;
    simulation.finish()
}

#[test]
fn certificate_that_stays_hidden_across_a_handover_is_paid_by_a_demanded_seal() -> Outcome {
    let mut simulation = start_with_cheater(7)?;
    simulation.crash_member(PAYEE);
    let bundle =
        simulation.propose_next_batch(&[(PAYEE, DEPOSIT)], &[1, 3, 4, 5].map(AccountId))?;
    assert!(simulation.create_certificate(&bundle).is_some());
    simulation.pass_motion(Motion::SetFaultTolerance(3))?;
    simulation.start_member(PAYEE)?;
    simulation.wait_for_epoch(1)?;
    simulation.run_for(DEMAND_BLOCK_COUNT * 1_000)?;
    assert_eq!(simulation.membership.epoch(), 1, "the endorsers wait for their marks");
    simulation.wait_for_epoch(2)?;
    assert_eq!(simulation.list_generations(), [1, 0, 0, 0, 0, 0, 0]);
    simulation.wait_for_settled_balance(PAYEE, 2 * DEPOSIT)?;
    simulation.finish()
}

#[test]
fn demands_with_newest_or_abandoned_headers_seal_no_honest_payer() -> Outcome {
    let mut simulation = start_with_cheater(7)?;
    // This lock keeps the handover running for longer than a demand takes.
    simulation.propose_next_batch(&[(PAYEE, 1)], &[1, 2, 3, 4].map(AccountId))?;
    simulation.submit_as_owner(AccountId(6), OwnerAction::Leave)?;
    simulation.wait_for_epoch(1)?;
    // An idle payer has signed a header far above its chain, as it may have before a rollback.
    let (idle_payer, cut) = (AccountId(3), simulation.checker.chains.cut().clone());
    let mut header = cut.create_skip_header(idle_payer, 0, [7; 16]);
    header.index += 3;
    let signed = header.sign(&simulation.membership, RecordingSigner::new(idle_payer).as_ref());
    simulation.submit_as_member(BYZANTINE, Transaction::DemandSeals(vec![signed]));
    let mut demand_count = 0;
    while simulation.membership.epoch() == 1 {
        simulation.pay_and_wait(PAYER, PAYEE)?;
        let head = simulation.checker.chains.cut().get_head(PAYER).unwrap().header().clone();
        let signed = head.sign(&simulation.membership, RecordingSigner::new(PAYER).as_ref());
        simulation.submit_as_member(BYZANTINE, Transaction::DemandSeals(vec![signed]));
        demand_count += simulation.ledger.view().governance.demands.len();
    }
    assert!(demand_count > 0);
    assert!(simulation.get_certified_index(idle_payer) >= cut.get_index(idle_payer) + 4);
    assert_eq!(simulation.list_generations(), [1, 0, 0, 0, 0, 0, 1]);
    simulation.finish()
}

#[test]
fn payments_continue_if_the_ledger_fails_after_showing_an_epoch_to_half_the_members() -> Outcome {
    for shown_epoch in [1, 2] {
        let mut simulation = start_network(create_config(7, 0))?;
        simulation.submit_as_owner(AccountId(6), OwnerAction::Leave)?;
        let hosts =
            Vec::from_iter((0..3).flat_map(|member| simulation.get_hosts(AccountId(member))));
        simulation.ledger.is_down = true;
        while simulation.membership.epoch() < shown_epoch {
            simulation.ledger.is_down = false;
            hosts.iter().for_each(|&host| simulation.send_ledger_update(host, None));
            simulation.run_for(700)?;
            simulation.ledger.disconnected_hosts.extend(&hosts);
            simulation.publish_block()?;
            simulation.ledger.disconnected_hosts.clear();
        }
        simulation.ledger.is_down = true;
        for (payer, payee) in [(1, 4), (4, 1), (5, 2), (2, 5)] {
            simulation.pay_and_wait(AccountId(payer), AccountId(payee))?;
        }
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn member_that_reports_and_loses_its_disks_signs_no_stopped_epoch() -> Outcome {
    let mut simulation = start_with_cheater(10)?;
    let (member, host) = (AccountId(5), simulation.get_hosts(AccountId(5))[0]);
    let backup: DiskImage = simulation.hosts[host].disk.durable.clone();
    simulation.propose_next_batch(&[(PAYEE, 1)], &[1, 2, 3].map(AccountId))?;
    simulation.pass_motion(Motion::Evict(AccountId(9)))?;
    simulation.wait_for("a report", |it| it.ledger.view().governance.reporters.contains(member))?;
    simulation.pay_and_wait(member, PAYEE)?;
    simulation.restore_member(member, backup)?;
    // The checker fails on any share of this member below epoch 1.
    simulation.wait_for_epoch(2)?;
    simulation.pay_and_wait(member, PAYEE)?;
    simulation.finish()
}

#[test]
fn handover_ends_an_abstention_on_a_payer_that_stays_offline() -> Outcome {
    let mut simulation = start_with_cheater(10)?;
    let (member, host) = (AccountId(5), simulation.get_hosts(AccountId(5))[0]);
    simulation.pay_and_wait(member, PAYEE)?;
    simulation.restore_member(member, DiskImage::default())?;
    let count_abstentions = move |simulation: &Simulation| {
        let state = simulation.hosts[host].process.as_ref().unwrap().node.get_committed_state();
        state.iter_abstained_payers().count()
    };
    simulation.wait_for("one abstention", |simulation| count_abstentions(simulation) == 1)?;
    simulation.pass_motion(Motion::Evict(AccountId(6)))?;
    simulation.wait_for("no abstention", |simulation| count_abstentions(simulation) == 0)?;
    assert!(simulation.membership.epoch() >= 2);
    simulation.finish()
}

#[test]
fn unbonded_keys_do_not_deceive_a_member_that_returns_several_handovers_late() -> Outcome {
    let mut simulation = start_with_cheater(10)?;
    let (late_member, leavers) = (AccountId(3), [7, 8, 9].map(AccountId));
    simulation.crash_member(late_member);
    let old_cut = simulation.checker.chains.cut().clone();
    simulation.pay_and_wait(PAYER, late_member)?;
    simulation.start_member(late_member)?;
    simulation.run_for(3_000)?;
    simulation.crash_member(late_member);
    for member in leavers {
        simulation.submit_as_owner(member, OwnerAction::Leave)?;
    }
    simulation.run_for(1_000)?;
    simulation.pass_motion(Motion::SetFaultTolerance(2))?;
    simulation.wait_for_bond(leavers[0])?;
    simulation.pay_and_wait(PAYER, late_member)?;

    // The whole first committee stands in for a quorum of unbonded keys.
    let mut header = old_cut.create_skip_header(BYZANTINE, 0, [9; 16]);
    header.index += 1_000;
    let signer = RecordingSigner::new(BYZANTINE);
    let batch =
        Batch::new(header.sign(&simulation.membership, signer.as_ref()), Default::default());
    let tree = MerkleTree::new(vec![*batch.digest()]);
    let message = Certificate::get_epoch_message(&simulation.membership, 0, &tree.root());
    let signers = MemberSet::from_iter(simulation.membership.registry.accounts());
    let shares =
        Vec::from_iter(signers.iter().map(|it| RecordingSigner::new(it).endorse(&message)));
    let aggregate =
        simulation.membership.registry.verifier().aggregate_endorsements(&shares).unwrap();
    let certificate = Certificate::new(tree.root(), signers, aggregate).into();
    let mut entry = old_cut.get_entry(BYZANTINE).unwrap();
    entry.head = Head::new(&batch, &certificate, &tree, 0).into();

    let host = simulation.get_hosts(late_member)[0];
    simulation.ledger.disconnected_hosts.insert(host);
    simulation.start_member(late_member)?;
    for round in 0..200 {
        if round == 100 {
            simulation.ledger.disconnected_hosts.clear();
        }
        let update = CutUpdate { entries: vec![entry.clone()], ..CutUpdate::default() };
        simulation.send_as_member(
            BYZANTINE,
            &[late_member],
            PeerMessage::CatchUp(CatchUpMessage::CutReply(update)),
        );
        simulation.run_for(50)?;
    }
    let state = simulation.hosts[host].process.as_ref().unwrap().node.get_committed_state();
    assert_eq!(state.cut().get_index(BYZANTINE), 1);
    simulation.finish()
}

#[test]
fn pair_fails_over_before_during_and_after_a_change_of_its_witnesses() -> Outcome {
    let mut config = create_config(7, 0);
    (0..7).step_by(2).for_each(|index| config.members[index].node_count = 2);
    let mut simulation = start_network(config)?;
    simulation.submit_as_owner(AccountId(5), OwnerAction::Leave)?;
    simulation.submit_as_owner(AccountId(6), OwnerAction::Leave)?;
    let mut epochs = Vec::new();
    while simulation.membership.epoch() < 4 || epochs.len() < 4 {
        let leader = simulation.find_leader(PAYEE).expect("the pair has paid");
        epochs.push(simulation.membership.epoch());
        simulation.crash_process(leader);
        simulation.pay_and_wait(PAYEE, PAYER)?;
        simulation.start_process(leader)?;
        simulation.wait_for("the sibling to join", |simulation| {
            let process = simulation.hosts[leader].process.as_ref().unwrap();
            process.node.get_status().replication.is_voter
        })?;
    }
    assert!(
        simulation.ledger.view().governance.promised_ballots.contains_key(&PAYEE),
        "{epochs:?}"
    );
    simulation.finish()
}

#[test]
fn network_without_a_quorum_is_dissolved_and_returns_every_deposit_and_bond() -> Outcome {
    let mut config = create_config(4, 0);
    config.parameters.closing_window_blocks = 20;
    let mut simulation = start_network(config)?;
    let wallets = Vec::from_iter(simulation.ledger.view().accounts.iter().map(|it| it.wallet));
    let amount = simulation.pay_and_wait(PAYER, PAYEE)?;
    [0, 3].into_iter().for_each(|member| simulation.crash_member(AccountId(member)));
    simulation.submit_as_owner(PAYER, OwnerAction::Leave)?;
    simulation.run_for(42_000)?;
    simulation.submit_as_owner(PAYEE, OwnerAction::Dissolve)?;
    simulation.wait_for_bond(AccountId(0))?;
    let accounts = simulation.ledger.view().accounts.iter().zip(wallets);
    let payouts =
        Vec::from_iter(accounts.map(|(account, wallet)| (account.wallet - wallet) as u64));
    assert_eq!(
        payouts,
        [0, 0, amount, 0]
            .map(|it| it + DEPOSIT + BOND)
            .iter()
            .zip([0, amount, 0, 0])
            .map(|(it, paid)| it - paid)
            .collect::<Vec<_>>()
    );
    Ok(())
}

#[test]
fn admitted_members_pay_and_endorse_while_a_founder_is_offline_throughout() -> Outcome {
    let mut simulation = start_network(create_config(7, 0))?;
    let (offline_member, ledger) = (AccountId(6), simulation.membership.config.ledger_payee());
    simulation.pay_and_wait(PAYER, ledger)?;
    simulation.crash_member(offline_member);
    let mut members = Vec::new();
    for name in ["first", "second", "third"] {
        let member = simulation.admit_member(name)?;
        simulation.wait_for_committee(member)?;
        for (payer, payee) in [(PAYER, member), (member, offline_member), (member, ledger)] {
            simulation.pay_and_wait(payer, payee)?;
        }
        members.push(member);
    }
    assert_eq!(members, [8, 9, 10].map(AccountId));
    // Seven of ten are a quorum only with the new members.
    [0, 3].into_iter().for_each(|member| simulation.crash_member(AccountId(member)));
    simulation.pay_and_wait(members[0], members[2])?;
    simulation.finish()
}

#[test]
fn members_do_not_abstain_on_a_member_that_is_admitted_after_their_rollbacks() -> Outcome {
    let mut simulation = start_network(create_config(4, 0))?;
    for member in [PAYER, PAYEE] {
        simulation.restore_member(member, DiskImage::default())?;
        simulation.run_for(30_000)?;
    }
    let member = simulation.admit_member("new")?;
    simulation.pay_and_wait(member, PAYEE)?;
    simulation.wait_for_committee(member)
}

#[test]
fn admitted_member_that_never_starts_does_not_raise_the_quorum() -> Outcome {
    let mut simulation = start_network(create_config(4, 0))?;
    let motion = simulation.confirm_application("absent")?;
    simulation.pass_motion(motion)?;
    simulation.publish_block()?;
    let member = simulation.membership.registry.find_account("absent").unwrap();
    [member, AccountId(3)].into_iter().for_each(|member| simulation.crash_member(member));
    simulation.run_for(30_000)?;
    simulation.pay_and_wait(PAYER, member)?;
    assert_eq!(simulation.membership.epoch(), 0);
    Ok(())
}

#[test]
fn new_leader_pays_after_a_deposit_and_an_admission_that_precede_its_clock_samples() -> Outcome {
    let mut config = create_config(4, 0);
    config.members[PAYER.index()].node_count = 1;
    let mut simulation = start_network(config)?;
    let (motion, host) = (simulation.confirm_application("new")?, simulation.get_hosts(PAYER)[0]);
    simulation.crash_member(PAYER);
    simulation.set_filter(|_, to, _| to != PAYER);
    simulation.start_member(PAYER)?;
    while simulation.find_leader(PAYER).is_none() {
        simulation.run_for(1)?;
    }
    // The pause puts both blocks into one step.
    simulation.set_paused(host, true);
    simulation.submit_as_member(PAYER, Transaction::Deposit { id: Digest([1; 32]), amount: 5 });
    simulation.run_for(100)?;
    simulation.publish_block()?;
    simulation.run_for(100)?;
    simulation.pass_motion(motion)?;
    simulation.publish_block()?;
    simulation.run_for(100)?;
    simulation.set_paused(host, false);
    simulation.run_for(100)?;
    simulation.network.filter = None;
    simulation.pay_and_wait(PAYER, PAYEE).map(drop)
}

#[test]
fn member_that_has_missed_an_admission_and_the_roster_bans_nobody() -> Outcome {
    let (mut simulation, late_member) = (start_network(create_config(7, 0))?, AccountId(6));
    simulation.ledger.disconnected_hosts.extend(simulation.get_hosts(late_member));
    simulation.crash_member(late_member);
    let member = simulation.admit_member("new")?;
    simulation.pay_and_wait(member, PAYEE)?;
    simulation.set_filter(move |_, to, message| {
        to != late_member || !matches!(message, PeerMessage::Node(NodeMessage::Roster(_)))
    });
    simulation.start_member(late_member)?;
    // A restart makes the other member send a list with one item per account.
    simulation.crash_member(PAYER);
    simulation.start_member(PAYER)?;
    simulation.run_for(5_000)
}

#[test]
fn members_agree_on_a_new_account_if_the_ledger_fails_after_showing_it_to_one() -> Outcome {
    let mut simulation = start_network(create_config(4, 0))?;
    let motion = simulation.confirm_application("new")?;
    simulation.pass_motion(motion)?;
    let hosts =
        Vec::from_iter([0, 2, 3].into_iter().flat_map(|it| simulation.get_hosts(AccountId(it))));
    simulation.ledger.disconnected_hosts.extend(hosts);
    simulation.publish_block()?;
    simulation.ledger.is_down = true;
    simulation.run_for(20_000)?;
    let member = simulation.membership.registry.find_account("new").unwrap();
    simulation.pay_and_wait(PAYER, member)?;
    simulation.pay_and_wait(PAYEE, member).map(drop)
}

/// Runs the random faults, load and Byzantine members of `seed` while two members join.
fn run_admissions(seed: u64) -> Outcome {
    let mut config = Config::from_seed(seed, Some(7));
    config.members.iter_mut().for_each(|it| it.behaviors.retain(|&it| it != Behavior::Twins));
    config.fault_kinds.retain(|&kind| kind != FaultKind::LoseAllDisks);
    (config.shape, config.parameters.closing_window_blocks) = (None, 1_000);
    let mut simulation = Simulation::new(config)?;
    simulation.queue.schedule(0, Event::InjectFault);
    let mut members = Vec::new();
    for name in ["first", "second"] {
        simulation.run_for(simulation.config.fault_phase_ms / 5)?;
        members.push(simulation.admit_member(name)?);
    }
    simulation.run_for(simulation.config.fault_phase_ms / 2)?;
    simulation.heal()?;
    for member in members {
        simulation.submit_as_issuer(Transaction::Credit {
            id: Digest([member.0 as u8; 32]),
            member,
            amount: u64::MAX,
        });
        simulation.repeat_until("a larger committee", |simulation| {
            simulation.membership.committee.contains(member)
                || simulation.ledger.view().get_account(member).status != AccountStatus::Active
        })?;
    }
    simulation.finish()
}

#[test]
fn promises_hold_across_admissions_under_random_faults() {
    run_seeds(600, run_admissions);
}

/// Runs `KUPARI_EPOCH_SEEDS` seeds from `first_seed`, or only `KUPARI_EPOCH_SEED` with a log.
fn run_seeds(first_seed: u64, run_seed: fn(u64) -> Outcome) {
    if let Ok(seed) = std::env::var("KUPARI_EPOCH_SEED") {
        let logger = tracing_subscriber::fmt().with_ansi(false).without_time().finish();
        let _guard = tracing::subscriber::set_default(logger);
        return run_seed(seed.parse().unwrap()).unwrap();
    }
    let count = std::env::var("KUPARI_EPOCH_SEEDS").map_or(4, |text| text.parse().unwrap());
    let find_failure = |seed| match std::panic::catch_unwind(|| run_seed(seed)) {
        Ok(outcome) => outcome.err().map(|violation| format!("seed {seed}: {violation}")),
        Err(_) => Some(format!("seed {seed} panicked")),
    };
    let failures = Vec::from_iter((first_seed..first_seed + count).filter_map(find_failure));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// Runs the random faults, load and Byzantine members of `seed` while two honest members leave.
fn run_departures(seed: u64) -> Outcome {
    let mut config = Config::from_seed(seed, Some(10));
    // After a departure the committee tolerates fewer absent members than Byzantine ones.
    let cheaters = config.members.iter_mut().filter(|member| !member.behaviors.is_empty());
    cheaters.skip(1).for_each(|member| member.behaviors.clear());
    config.fault_kinds.retain(|&kind| kind != FaultKind::LoseAllDisks);
    config.parameters.closing_window_blocks = config.parameters.closing_window_blocks.max(200);
    let mut simulation = Simulation::new(config)?;
    simulation.queue.schedule(0, Event::InjectFault);
    let leavers = Vec::from_iter(simulation.iter_honest_members().take(2));
    for &member in &leavers {
        simulation.run_for(simulation.config.fault_phase_ms / 5)?;
        simulation.submit_as_owner(member, OwnerAction::Leave)?;
    }
    simulation.run_for(simulation.config.fault_phase_ms * 3 / 5)?;
    simulation.heal()?;
    for &member in &leavers {
        // A restart of the ledger loses its queue.
        simulation.run_for(2_000)?;
        simulation.submit_as_owner(member, OwnerAction::Leave)?;
    }
    simulation.wait_until(400_000, |simulation| {
        let (membership, view) = (&simulation.membership, simulation.ledger.view());
        let has_left = |&member: &AccountId| {
            !membership.committee.contains(member)
                && view.get_account(member).status == AccountStatus::Closed
        };
        require!(leavers.iter().all(has_left), Progress, "{:?}", view.governance);
        Ok(())
    })?;
    simulation.finish()
}

#[test]
fn promises_hold_across_departures_under_random_faults() {
    run_seeds(500, run_departures);
}
