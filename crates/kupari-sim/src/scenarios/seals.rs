//! Abstention, the window and the seal.

mod absent_payers;
mod window;

use std::sync::Arc;

use kupari_protocol::PeerMessage;
use kupari_protocol::message::{
    AggregationMessage, Bundle, CatchUpMessage, ChainMessage, CutUpdate,
};
use kupari_types::ledger::{AccountStatus, Transaction};
use kupari_types::{AccountId, Batch, Digest, PaymentList};

use super::{BYZANTINE, DEPOSIT, create_config, start_network};
use crate::disk::DiskImage;
use crate::report::Outcome;
use crate::simulation::Simulation;

const PAYER: AccountId = AccountId(1);
const PAYEE: AccountId = AccountId(2);

fn list_members(indexes: impl IntoIterator<Item = u32>) -> Vec<AccountId> {
    indexes.into_iter().map(AccountId).collect()
}

/// Starts single nodes that finish no lock by themselves. [`BYZANTINE`] has opened its chain.
fn start_members(member_count: usize) -> Outcome<Simulation> {
    let mut config = create_config(member_count, 1);
    config.members.iter_mut().for_each(|member| member.node_count = 1);
    config.tuning.finish_delay_ms = 10_000_000;
    config.parameters.closing_window_blocks = 10_000;
    let mut simulation = start_network(config)?;
    simulation.certify_publicly(&[])?;
    Ok(simulation)
}

impl Simulation {
    pub(super) fn restore_member(&mut self, member: AccountId, image: DiskImage) -> Outcome {
        self.checker.note_rollback(member);
        self.replace_disk(self.get_hosts(member)[0], image);
        self.start_member(member)
    }

    fn wait_for_votes(&mut self, member: AccountId) -> Outcome {
        self.wait_for("the end of an abstention", |simulation| simulation.checker.is_voting(member))
    }

    fn wait_for_seal(&mut self, payer: AccountId) -> Outcome {
        self.wait_for("the end of a seal", |simulation| {
            let account = simulation.ledger.view().get_account(payer);
            account.generation > 0 && account.seal.is_none()
        })
    }

    /// Returns two batches in which [`BYZANTINE`] spends its whole deposit.
    fn create_double_spend(&mut self) -> [Arc<Batch>; 2] {
        let cut = self.checker.chains.cut().clone();
        [3, 4].map(|payee| self.create_batch(&cut, BYZANTINE, &[(AccountId(payee), DEPOSIT)]))
    }

    /// Proposes `batch` to `endorsers`, and returns its bundle.
    fn collect_shares(
        &mut self,
        batch: &Arc<Batch>,
        endorsers: &[AccountId],
    ) -> Outcome<Arc<Bundle>> {
        let bundle = self.propose_bundle(BYZANTINE, vec![batch.clone()], endorsers);
        self.run_for(300).map(|()| bundle)
    }

    fn try_certificate(&mut self, batch: &Arc<Batch>, endorsers: &[u32]) -> Outcome<bool> {
        let bundle = self.collect_shares(batch, &list_members(endorsers.iter().copied()))?;
        Ok(self.create_certificate(&bundle).is_some())
    }

    /// Has `endorsers` lock a chain of [`BYZANTINE`] with one header per payment.
    pub(super) fn lock_window(
        &mut self,
        payments: &[(AccountId, u64)],
        endorsers: &[AccountId],
    ) -> Outcome<Vec<Arc<Bundle>>> {
        let (cut, mut bundles) = (self.checker.chains.cut().clone(), Vec::<Arc<Bundle>>::new());
        for &payment in payments {
            let ancestors = bundles.iter().map(|bundle| bundle.batches[0].as_ref());
            let (tip, list) =
                (cut.get_tip(BYZANTINE).append_checked(ancestors), PaymentList::new([payment]));
            let batch =
                self.sign_batch(tip.create_payment_header(&list, Digest::default()).unwrap(), list);
            bundles.push(self.collect_shares(&batch, endorsers)?);
        }
        Ok(bundles)
    }

    /// Waits for a batch of [`PAYER`] at its next index that [`BYZANTINE`] has seen.
    fn capture_batch(&mut self, is_skip: bool) -> Outcome<Arc<Batch>> {
        let expected = (PAYER, self.get_certified_index(PAYER) + 1, is_skip);
        let find_batch = |simulation: &Self| {
            let mut seen = simulation.adversary.observations.batches.iter();
            seen.find(|batch| {
                (batch.header().payer, batch.header().index, batch.header().is_skip()) == expected
            })
            .cloned()
        };
        self.wait_for("a diverted batch", |simulation| find_batch(simulation).is_some())?;
        Ok(find_batch(self).unwrap())
    }

    /// Returns a payment that [`PAYER`] has forgotten, and its skip at the same index. Only
    /// [`BYZANTINE`] has seen them.
    fn forget_payment(&mut self) -> Outcome<[Arc<Batch>; 2]> {
        self.divert_batches();
        self.groups[PAYER.index()].client.add_payment(PAYEE, 1);
        let payment = self.capture_batch(false)?;
        self.restore_member(PAYER, DiskImage::default())?;
        Ok([payment, self.capture_batch(true)?])
    }

    /// Has every honest member endorse `batch`, and only [`PAYER`] apply it.
    fn certify_for_payer(&mut self, batch: &Arc<Batch>) -> Outcome {
        let bundle = self.collect_shares(batch, &Vec::from_iter(self.iter_honest_members()))?;
        let certificate = self.create_certificate(&bundle).expect("a quorum has endorsed");
        let message =
            PeerMessage::Aggregation(AggregationMessage::Certificate { certificate, time_ms: 0 });
        self.send_as_member(BYZANTINE, &[PAYER], message);
        self.run_for(10_000)?;
        let process = self.hosts[self.get_hosts(PAYER)[0]].process.as_ref().unwrap();
        assert_eq!(process.node.get_committed_state().cut().get_head_digest(PAYER), batch.digest());
        Ok(())
    }
}

#[test]
fn consecutive_disk_losses_do_not_certify_two_headers() -> Outcome {
    let mut simulation = start_members(7)?;
    // That leaves no quorum for a handover, which would retire the first shares.
    let host = simulation.get_hosts(AccountId(6))[0];
    simulation.ledger.disconnected_hosts.insert(host);
    let [first, second] = simulation.create_double_spend();
    for member in list_members([1, 2]) {
        simulation.collect_shares(&first, &[member])?;
        simulation.restore_member(member, DiskImage::default())?;
        simulation.pay_and_wait(member, AccountId(3))?;
        simulation.run_for(60_000)?;
    }
    assert!(simulation.try_certificate(&first, &[3, 4])?);
    assert!(!simulation.try_certificate(&second, &[1, 2, 5, 6])?);
    Ok(())
}

#[test]
fn member_that_has_not_paid_finds_its_rollback_by_its_own_share() -> Outcome {
    let mut simulation = start_members(4)?;
    let copy = simulation.hosts[simulation.get_hosts(PAYER)[0]].disk.durable.clone();
    simulation.pay_and_wait(PAYEE, AccountId(3))?;
    let [first, second] = simulation.create_double_spend();
    assert!(simulation.try_certificate(&first, &[1, 2])?);
    simulation.restore_member(PAYER, copy)?;
    simulation.run_for(10_000)?;
    assert!(simulation.report.counts.contains_key("rollback reported"));
    assert!(!simulation.try_certificate(&second, &[1, 3])?);
    Ok(())
}

#[test]
fn start_of_a_generation_that_the_member_has_voted_in_ends_no_abstention() -> Outcome {
    let mut simulation = start_members(4)?;
    simulation.submit_as_member(BYZANTINE, Transaction::RequestSeal { generation: 0 });
    simulation.wait_for_seal(BYZANTINE)?;
    simulation.run_for(2_000)?;
    let cut = simulation.checker.chains.cut().clone();
    let [first, second] = [(); 2].map(|()| simulation.create_batch(&cut, BYZANTINE, &[]));
    assert!(simulation.try_certificate(&first, &[1, 2])?);
    simulation.restore_member(PAYER, DiskImage::default())?;
    simulation.run_for(10_000)?;
    assert!(!simulation.try_certificate(&second, &[1, 3])?);
    Ok(())
}

#[test]
fn payer_whose_locks_split_pays_again_and_closes_with_all_its_funds() -> Outcome {
    let mut simulation = start_members(7)?;
    let [payment, skip] = simulation.forget_payment()?;
    simulation.collect_shares(&payment, &list_members([2, 3, 4]))?;
    simulation.collect_shares(&skip, &list_members([5, 6]))?;
    // Real blocks make a seal outlast the lifetime of an unverified remittance.
    simulation.run_for(30_000)?;
    simulation.network.filter = None;
    simulation.pay_and_wait(PAYER, AccountId(3))?;
    assert!(simulation.checker.chains.is_certified(payment.header()));
    simulation.wait_for("the forgotten id", |simulation| {
        simulation.groups[PAYER.index()].client.payments[0].get_saved_sequence() == Some(1)
    })?;
    simulation.submit_as_member(PAYER, Transaction::CloseAccount);
    simulation.wait_for_settled_balance(PAYER, 0)?;
    let account = simulation.ledger.view().get_account(PAYER);
    assert_eq!((account.generation, account.is_slashed), (2, false));
    assert_eq!(account.released + account.accepted_outflow, DEPOSIT.into());
    simulation.finish()
}

/// The payee has the only copy of the forgotten id, without which the payer holds every payment.
#[test]
fn payer_whose_locks_split_pays_again_after_its_payee_restarts() -> Outcome {
    let mut simulation = start_members(7)?;
    let [payment, skip] = simulation.forget_payment()?;
    simulation.ledger.is_down = true;
    simulation.collect_shares(&payment, &list_members([2, 3, 4]))?;
    simulation.collect_shares(&skip, &list_members([5, 6]))?;
    simulation.run_for(30_000)?;
    simulation.crash_member(PAYEE);
    simulation.start_member(PAYEE)?;
    (simulation.network.filter, simulation.ledger.is_down) = (None, false);
    simulation.wait_for("the forgotten id", |simulation| {
        simulation.groups[PAYER.index()].client.payments[0].get_saved_sequence() == Some(1)
    })?;
    simulation.pay_and_wait(PAYER, AccountId(3))?;
    simulation.finish()
}

/// Has a seal execute a payment whose id only [`PAYEE`] has. `inject_fault` runs after the seal.
fn seal_forgotten_payment(
    is_payee_offline: bool,
    inject_fault: fn(&mut Simulation) -> Outcome,
) -> Outcome {
    let mut simulation = start_members(10)?;
    let [payment, skip] = simulation.forget_payment()?;
    simulation.collect_shares(&payment, &list_members(2..6))?;
    if is_payee_offline {
        simulation.crash_member(PAYEE);
    }
    simulation.collect_shares(&skip, &list_members(6..10))?;
    simulation.network.filter = None;
    simulation.wait_for_seal(PAYER)?;
    simulation.run_for(10_000)?;
    assert!(simulation.checker.chains.is_certified(payment.header()));
    inject_fault(&mut simulation)?;
    if is_payee_offline {
        simulation.start_member(PAYEE)?;
    }
    simulation.run_for(3 * simulation.config.tuning.details_timeout_ms)?;
    let feed = &simulation.groups[PAYEE.index()].client.feed;
    assert!(feed.get_received_total(PAYER) > 0);
    assert!(feed.has_all_details(), "the payee reports the payment without its id");
    if simulation.hosts[simulation.get_hosts(PAYER)[0]].process.is_none() {
        simulation.ledger.is_down = false;
        simulation.start_member(PAYER)?;
    }
    simulation.wait_for("the forgotten id", |simulation| {
        simulation.groups[PAYER.index()].client.payments[0].get_saved_sequence() == Some(1)
    })
}

#[test]
fn payee_that_follows_a_seal_keeps_the_forgotten_id() -> Outcome {
    seal_forgotten_payment(false, |_| Ok(()))
}

/// The seal's header is the payment's only certificate, and a later head replaces it in every cut.
#[test]
fn payee_that_is_offline_during_a_seal_keeps_the_forgotten_id() -> Outcome {
    seal_forgotten_payment(true, |_| Ok(()))
}

#[test]
fn payee_that_missed_a_seal_gets_its_header_from_the_payer() -> Outcome {
    seal_forgotten_payment(true, |simulation| {
        simulation.ledger.is_down = true;
        Ok(())
    })
}

/// Other members keep the seal's header after a later head has replaced it.
#[test]
fn payee_that_missed_a_seal_keeps_the_id_while_its_payer_is_down() -> Outcome {
    let crash_payer = |simulation: &mut Simulation| {
        simulation.crash_member(PAYER);
        // The payee must merge a peer's later head before the seal in the ledger's accepted cut.
        simulation.ledger.is_down = true;
        Ok(())
    };
    seal_forgotten_payment(true, crash_payer)
}

#[test]
fn payee_that_missed_a_seal_keeps_the_id_if_its_payer_loses_its_disks_again() -> Outcome {
    seal_forgotten_payment(true, |simulation| {
        simulation.restore_member(PAYER, DiskImage::default())
    })
}

/// Certifies `skip_count` skips in a row over a forgotten payment, which a seal then executes. The
/// payer sees their certificates, and no other honest member does.
fn execute_payment_instead_of_skips(skip_count: usize) -> Outcome {
    let mut simulation = start_members(7)?;
    let [payment, mut skip] = simulation.forget_payment()?;
    simulation.ledger.disconnected_hosts.insert(simulation.get_hosts(PAYER)[0]);
    simulation.set_filter(|from, to, message| {
        from != PAYER
            || to == BYZANTINE
            || matches!(
                message,
                PeerMessage::CatchUp(CatchUpMessage::LockQuery { .. })
                    | PeerMessage::Chain(ChainMessage::HeightBoundQuery { .. })
            )
    });
    for _ in 1..skip_count {
        // A new process finishes the pending skip, and opens its own session above it.
        simulation.crash_member(PAYER);
        simulation.start_member(PAYER)?;
        simulation.run_for(5_000)?;
        simulation.certify_for_payer(&skip)?;
        skip = simulation.capture_batch(true)?;
    }
    simulation.certify_for_payer(&skip)?;
    // The forgotten payment is not void yet, so the payer cannot tell which ids are new.
    let index = simulation.groups[PAYER.index()].client.add_payment(PAYEE, 1);
    simulation.run_for(5_000)?;
    assert_eq!(simulation.groups[PAYER.index()].client.payments[index].status, None);
    simulation.submit_as_member(PAYER, Transaction::RequestSeal { generation: 0 });
    for _ in 0..20 {
        simulation.submit_locks(BYZANTINE, vec![payment.clone()]);
        simulation.run_for(300)?;
    }
    simulation.finish()?;
    let (chains, client) = (&simulation.checker.chains, &simulation.groups[PAYER.index()].client);
    assert!([payment, skip].iter().all(|batch| chains.is_certified(batch.header())));
    assert_eq!(chains.get_sequences(PAYER, client.payments[0].request.amount), [1]);
    Ok(())
}

#[test]
fn forgotten_payment_that_a_seal_executes_instead_of_a_certified_skip_is_paid_once() -> Outcome {
    execute_payment_instead_of_skips(1)
}

#[test]
fn forgotten_payment_that_a_seal_executes_instead_of_two_certified_skips_is_paid_once() -> Outcome {
    execute_payment_instead_of_skips(2)
}

#[test]
fn hidden_certificate_of_the_third_header_in_a_window_is_paid() -> Outcome {
    for transaction in [Transaction::RequestSeal { generation: 0 }, Transaction::CloseAccount] {
        let mut simulation = start_members(4)?;
        simulation.crash_member(PAYEE);
        let window = simulation
            .lock_window(&[(PAYER, 1), (PAYER, 2), (PAYEE, 700)], &list_members([1, 3]))?;
        assert!(simulation.create_certificate(&window[2]).is_some());
        // The quorum of reports has only one of the endorsers.
        simulation.crash_member(AccountId(3));
        simulation.submit_as_member(BYZANTINE, transaction);
        simulation.run_for(3_000)?;
        simulation.submit_as_member(BYZANTINE, Transaction::ReportSeals(vec![(BYZANTINE, 1)]));
        simulation.ledger.disconnected_hosts.insert(simulation.get_hosts(AccountId(3))[0]);
        list_members([2, 3]).into_iter().try_for_each(|member| simulation.start_member(member))?;
        simulation.wait_for_settled_balance(PAYEE, DEPOSIT + 700)?;
        simulation.finish()?;
    }
    Ok(())
}

/// The inflow needs a checkpoint, for which the honest members' turns come a block later.
#[test]
fn no_member_reports_before_the_ledger_has_the_inflow_that_funds_its_lock() -> Outcome {
    let mut config = create_config(4, 1);
    (config.tuning.finish_delay_ms, config.parameters.settlement_interval_ms) =
        (10_000_000, 1 << 50);
    let mut simulation = start_network(config)?;
    simulation.certify_publicly(&[])?;
    let amount = DEPOSIT + simulation.pay_and_wait(PAYER, BYZANTINE)?;
    simulation.lock_window(&[(PAYEE, amount)], &list_members([1, 3]))?;
    simulation.submit_as_member(BYZANTINE, Transaction::CloseAccount);
    simulation.wait_for_settled_balance(PAYEE, DEPOSIT + amount)
}

#[test]
fn member_that_sees_a_seal_completes_no_certificate() -> Outcome {
    let mut simulation = start_members(4)?;
    let [batch, _] = simulation.create_double_spend();
    simulation.crash_member(AccountId(3));
    simulation.submit_as_member(BYZANTINE, Transaction::RequestSeal { generation: 0 });
    simulation.run_for(5_000)?;
    assert!(!simulation.try_certificate(&batch, &[1, 2])?);
    Ok(())
}

#[test]
fn payees_of_a_forked_window_claim_one_after_the_other() -> Outcome {
    let mut simulation = start_members(4)?;
    simulation.lock_window(&[(AccountId(3), 1)], &[AccountId(3)])?;
    let window =
        simulation.lock_window(&[(PAYER, 10), (PAYER, 5), (PAYEE, 700)], &[PAYER, PAYEE])?;
    simulation.submit_as_member(BYZANTINE, Transaction::RequestSeal { generation: 0 });
    simulation.wait_for_seal(BYZANTINE)?;
    let account = simulation.ledger.view().get_account(BYZANTINE);
    assert_eq!((account.status, account.is_slashed), (AccountStatus::Closed, true));
    for (bundle, payee, amount) in [(&window[0], PAYER, 10), (&window[2], PAYEE, 700)] {
        simulation.run_for(2_000)?;
        assert!(simulation.get_lock(payee, BYZANTINE).is_some());
        simulation.reveal_certificate(bundle, &[payee])?;
        simulation.wait_for_settled_balance(payee, DEPOSIT + amount)?;
    }
    simulation.wait_for("the release of both branches' locks", |simulation| {
        (simulation.iter_honest_members())
            .all(|member| simulation.get_lock(member, BYZANTINE).is_none())
    })?;
    simulation.finish()
}

/// The Byzantine member and the one honest member that did not endorse report at once.
#[test]
fn stale_node_of_an_endorser_completes_no_quorum_of_reports() -> Outcome {
    let mut config = create_config(4, 1);
    config.tuning.finish_delay_ms = 10_000_000;
    let mut simulation = start_network(config)?;
    simulation.certify_publicly(&[])?;
    let leader = simulation.find_leader(PAYER).unwrap();
    let stale_host = simulation.get_hosts(PAYER).into_iter().find(|&host| host != leader).unwrap();
    simulation.run_for(1_000)?;
    simulation.crash_process(stale_host);
    let endorsers = list_members([1, 3]);
    simulation.lock_window(&[(PAYEE, 700)], &endorsers)?;
    endorsers.iter().for_each(|&member| simulation.crash_member(member));
    simulation.start_process(stale_host)?;
    simulation.submit_as_member(BYZANTINE, Transaction::CloseAccount);
    simulation.run_for(2_000)?;
    simulation.submit_as_member(BYZANTINE, Transaction::ReportSeals(vec![(BYZANTINE, 1)]));
    simulation.run_for(10_000)?;
    let seal = simulation.ledger.view().get_account(BYZANTINE).seal.as_ref();
    assert_eq!(seal.map(|seal| seal.reporters.len()), Some(2));
    endorsers.into_iter().try_for_each(|member| simulation.start_member(member))?;
    simulation.wait_for_settled_balance(PAYEE, DEPOSIT + 700)
}

/// Each bundle with a batch of the Byzantine payer lacks its vote and both abstainers'.
#[test]
fn payer_that_never_ends_an_abstention_delays_nobody_else() -> Outcome {
    let mut simulation = start_members(7)?;
    for member in list_members([1, 2]) {
        simulation.restore_member(member, DiskImage::default())?;
        simulation.wait_for_votes(member)?;
    }
    simulation.run_for(15_000)?;
    let [batch, _] = simulation.create_double_spend();
    simulation.assert_payments_pass_batch(&batch)
}

/// Two members have endorsed another payment at the sequence number of the Byzantine payer's batch.
#[test]
fn payer_that_reuses_a_sequence_number_delays_nobody_else() -> Outcome {
    let mut simulation = start_members(7)?;
    simulation.lock_window(&[(PAYEE, 1), (PAYEE, 2), (PAYEE, 3)], &list_members([1, 2]))?;
    simulation.certify_publicly(&[])?;
    simulation.run_for(15_000)?;
    let [batch, _] = simulation.create_double_spend();
    simulation.assert_payments_pass_batch(&batch)
}

impl Simulation {
    /// Asserts that payments take under a second while every member keeps receiving `batch`.
    fn assert_payments_pass_batch(&mut self, batch: &Arc<Batch>) -> Outcome {
        let payers = list_members(3..=6);
        for round in 0..5 {
            for step in 0..100 {
                self.send_as_member(
                    BYZANTINE,
                    &list_members(1..=6),
                    PeerMessage::Aggregation(AggregationMessage::Submit(batch.clone())),
                );
                if step == 50 {
                    self.submit_payment_from_each(&payers);
                }
                self.run_for(20)?;
            }
            for &payer in &payers {
                assert_eq!(self.checker.chains.get_payments(payer).len(), round + 1);
            }
        }
        Ok(())
    }
}

/// The payer closes during a seal that it requested. It passes the ledger's header to members whose
/// latest block still shows an active account with all its funds.
#[test]
fn seal_from_a_peer_lets_nobody_spend_released_funds() -> Outcome {
    let mut simulation = start_members(4)?;
    let (endorsers, last_reporter) = (list_members([1, 2]), AccountId(3));
    simulation.crash_member(last_reporter);
    simulation.submit_as_member(BYZANTINE, Transaction::RequestSeal { generation: 0 });
    simulation.run_for(5_000)?;
    simulation.ledger.disconnected_hosts =
        endorsers.iter().flat_map(|&member| simulation.get_hosts(member)).collect();
    simulation.submit_as_member(BYZANTINE, Transaction::CloseAccount);
    simulation.run_for(100)?;
    simulation.submit_as_member(BYZANTINE, Transaction::ReportSeals(vec![(BYZANTINE, 1)]));
    simulation.wait_for_seal(BYZANTINE)?;
    assert_eq!(simulation.ledger.view().get_account(BYZANTINE).released, DEPOSIT.into());

    let seal = simulation.ledger.server.contract().accepted_cut().get_entry(BYZANTINE);
    let update = CutUpdate { entries: Vec::from_iter(seal), ..CutUpdate::default() };
    let heads = vec![(BYZANTINE, simulation.get_certified_index(BYZANTINE))];
    for _ in 0..10 {
        simulation.send_as_member(
            BYZANTINE,
            &endorsers,
            PeerMessage::Chain(ChainMessage::Announce(heads.clone())),
        );
        simulation.run_for(200)?;
        simulation.send_as_member(
            BYZANTINE,
            &endorsers,
            PeerMessage::CatchUp(CatchUpMessage::CutReply(update.clone())),
        );
    }
    let skip = simulation.propose_next_batch(&[], &endorsers)?;
    assert!(simulation.create_certificate(&skip).is_none());
    Ok(())
}

/// The payer loses its disks after `saved_count` payments to a payee that is down, and with one more in
/// flight if `has_pending_batch`. It must have every id again before the payee returns.
fn lose_disks_while_payee_is_down(saved_count: usize, has_pending_batch: bool) -> Outcome {
    let mut simulation = start_members(10)?;
    simulation.crash_member(PAYEE);
    simulation.run_for(5_000)?;
    for _ in 0..saved_count {
        simulation.pay_and_wait(PAYER, PAYEE)?;
    }
    if has_pending_batch {
        simulation.divert_batches();
        simulation.groups[PAYER.index()].client.add_payment(PAYEE, 1);
        let payment = simulation.capture_batch(false)?;
        simulation.collect_shares(&payment, &list_members(3..10))?;
    }
    simulation.run_for(1_000)?;
    simulation.restore_member(PAYER, DiskImage::default())?;
    simulation.network.filter = None;
    let payment_count = saved_count + usize::from(has_pending_batch);
    simulation.wait_for("the backed-up ids", |simulation| {
        let process = simulation.hosts[simulation.get_hosts(PAYER)[0]].process.as_ref().unwrap();
        let state = process.node.get_committed_state();
        state.cut().get_totals(PAYER).get(PAYEE) >= payment_count as u64
            && !state.has_forgotten_ids()
    })?;
    simulation.start_member(PAYEE)?;
    simulation.run_for(3 * simulation.config.tuning.details_timeout_ms)?;
    let feed = &simulation.groups[PAYEE.index()].client.feed;
    assert!(feed.get_received_total(PAYER) > 0 && feed.has_all_details());
    simulation.finish()
}

#[test]
fn payer_recovers_the_saved_ids_of_a_payee_that_is_down() -> Outcome {
    lose_disks_while_payee_is_down(3, false)
}

#[test]
fn payer_recovers_the_pending_ids_of_a_payee_that_is_down() -> Outcome {
    lose_disks_while_payee_is_down(0, true)?;
    lose_disks_while_payee_is_down(2, true)
}

/// The link to the payee drops the details, and stays open until the disk loss.
#[test]
fn payer_keeps_the_ids_that_no_other_member_received() {
    let lose_disks = || {
        let mut simulation = start_members(7)?;
        simulation.set_filter(|from, to, message| {
            (from, to) != (PAYER, PAYEE) || !matches!(message, PeerMessage::Feed(_))
        });
        simulation.pay_and_wait(PAYER, PAYEE)?;
        simulation.restore_member(PAYER, DiskImage::default())?;
        simulation.network.filter = None;
        simulation.run_for(3 * simulation.config.tuning.details_timeout_ms)?;
        Outcome::Ok(simulation.groups[PAYEE.index()].client.feed.has_all_details())
    };
    assert!(lose_disks().unwrap(), "the payee reports the payment without its id");
}
