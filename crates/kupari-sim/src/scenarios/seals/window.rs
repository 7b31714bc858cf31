//! An honest payer with several uncertified headers, through failovers, rollbacks and seals.

use std::cell::RefCell;
use std::rc::Rc;

use kupari_protocol::api::PaymentStatus;
use kupari_protocol::message::{FailoverMessage, NodeMessage};
use kupari_replication::WitnessRequest;
use kupari_types::MAX_LOCKED_HEADERS;
use kupari_types::ledger::WriterRecord;

use super::*;
use crate::Config;
use crate::client::AMOUNT_UNIT;

/// One slot of the window stays free for a skip.
const FULL_COUNT: usize = MAX_LOCKED_HEADERS - 1;

/// Returns single nodes that put one payment in each batch, and finish no lock by themselves.
fn create_window_config(member_count: usize) -> Config {
    let mut config = create_config(member_count, 1);
    config.members.iter_mut().for_each(|member| member.node_count = 1);
    let tuning = &mut config.tuning;
    (tuning.max_batch_payments, tuning.max_pending_batches) = (1, MAX_LOCKED_HEADERS);
    // A window grows only within the timeout of its first batch.
    (tuning.min_hedge_ms, tuning.finish_delay_ms) = (4_000, 10_000_000);
    tuning.receipt_backup_count = 0;
    config.parameters.closing_window_blocks = 10_000;
    config
}

impl Simulation {
    /// Has [`PAYER`] pay each of `payees`, and returns its first `batch_count` batches. No other member gets a
    /// batch of it until the filter is removed.
    fn fill_window(
        &mut self,
        payees: &[AccountId],
        batch_count: usize,
    ) -> Outcome<Vec<Arc<Batch>>> {
        let captured = Rc::new(RefCell::new(Vec::<Arc<Batch>>::new()));
        let batches = captured.clone();
        self.set_filter(move |from, _, message| {
            let sent = match message {
                PeerMessage::Aggregation(AggregationMessage::Submit(batch)) => {
                    std::slice::from_ref(batch)
                }
                PeerMessage::Aggregation(AggregationMessage::Bundle(bundle)) => {
                    bundle.find_chain(PAYER)
                }
                _ => &[],
            };
            let mut batches = batches.borrow_mut();
            for batch in sent.iter().filter(|_| from == PAYER) {
                if !batches.contains(batch) {
                    batches.push(batch.clone());
                }
            }
            from != PAYER || sent.is_empty()
        });
        let client = &mut self.groups[PAYER.index()].client;
        let indexes = Vec::from_iter(payees.iter().map(|&payee| client.add_payment(payee, 1)));
        self.submit_payments(PAYER.index(), &indexes);
        self.wait_for("the window", |_| captured.borrow().len() >= batch_count)?;
        let batches = captured.borrow()[..batch_count].to_vec();
        assert!(batches.iter().all(|batch| batch.header().has_payments()));
        Ok(batches)
    }

    /// Has `endorsers` lock `batches`, each in a bundle of its own. Returns the last bundle.
    fn lock_batches(
        &mut self,
        batches: &[Arc<Batch>],
        endorsers: &[AccountId],
    ) -> Outcome<Arc<Bundle>> {
        let bundles = batches.iter().map(|batch| self.collect_shares(batch, endorsers));
        Ok(bundles.collect::<Outcome<Vec<_>>>()?.pop().expect("there is a batch"))
    }

    /// Returns the sequence number of each payment of [`PAYER`], once all are saved.
    fn wait_for_sequences(&mut self) -> Outcome<Vec<u64>> {
        let list_sequences = |simulation: &Self| -> Option<Vec<u64>> {
            let payments = simulation.groups[PAYER.index()].client.payments.iter();
            payments.map(|payment| payment.get_saved_sequence()).collect()
        };
        self.wait_for("the saved payments", |simulation| list_sequences(simulation).is_some())?;
        Ok(list_sequences(self).unwrap())
    }

    /// Also checks that nobody is slashed, and that every payee has the id of every payment.
    fn finish_with_details(&mut self) -> Outcome {
        self.finish()?;
        assert!(!self.ledger.view().get_account(PAYER).is_slashed);
        let mut members = self.iter_honest_members();
        assert!(members.all(|member| self.groups[member.index()].client.feed.has_all_details()));
        Ok(())
    }
}

#[test]
fn certificate_of_the_last_header_yields_every_receipt_in_order() -> Outcome {
    // A payer without locks merges its own head from a peer's cut.
    for is_payer_endorsing in [true, false] {
        let mut config = create_window_config(7);
        config.tuning.recent_bytes = if is_payer_endorsing { 1 << 20 } else { 0 };
        let mut simulation = start_network(config)?;
        let batches = simulation.fill_window(&[PAYEE; 5], 5)?;
        let endorsers = list_members(2 - u32::from(is_payer_endorsing)..7);
        let last_bundle = simulation.lock_batches(&batches, &endorsers)?;
        simulation.reveal_certificate(&last_bundle, &endorsers)?;
        assert_eq!(simulation.wait_for_sequences()?, [1, 2, 3, 4, 5]);
        assert!(!simulation.report.counts.contains_key("rollback reported"));
        simulation.network.filter = None;
        simulation.finish_with_details()?;
    }
    Ok(())
}

#[test]
fn endorsers_finish_the_window_of_a_payer_that_is_gone_in_one_attempt() -> Outcome {
    let mut config = create_window_config(7);
    config.tuning.finish_delay_ms = 20_000;
    let mut simulation = start_network(config)?;
    let batches = simulation.fill_window(&[PAYEE; FULL_COUNT], FULL_COUNT)?;
    simulation.crash_member(PAYER);
    simulation.lock_batches(&batches, &list_members([2, 3, 4]))?;
    simulation.wait_for("the first certificate", |simulation| {
        simulation.checker.chains.is_certified(batches[0].header())
    })?;
    simulation.run_for(2_000)?;
    assert!(simulation.checker.chains.is_certified(batches[FULL_COUNT - 1].header()));
    simulation.finish_with_details()
}

#[test]
fn window_spends_no_funds_twice() -> Outcome {
    let mut config = create_window_config(4);
    // Each payment is slightly above one unit.
    config.members[PAYER.index()].deposit = 4 * AMOUNT_UNIT;
    let mut simulation = start_network(config)?;
    simulation.fill_window(&[PAYEE; 5], 3)?;
    simulation.run_for(2_000)?;
    let signed = simulation.checker.signed_headers[PAYER.index()].iter();
    assert!(signed.map(|header| header.outflow).max() <= Some(u128::from(4 * AMOUNT_UNIT)));
    simulation.finish_with_details()
}

#[test]
fn payments_stay_queued_behind_a_late_window() -> Outcome {
    let mut simulation = start_network(create_window_config(4))?;
    simulation.fill_window(&[PAYEE; 2], 2)?;
    simulation.run_for(2 * simulation.config.tuning.min_hedge_ms)?;
    let index = simulation.groups[PAYER.index()].client.add_payment(PAYEE, 1);
    simulation.run_for(10_000)?;
    let status = simulation.groups[PAYER.index()].client.payments[index].status;
    assert!(matches!(status, Some(PaymentStatus::Queued { .. })), "{status:?}");
    simulation.finish_with_details()
}

#[test]
fn new_leader_opens_its_session_on_top_of_a_full_window() -> Outcome {
    let mut config = create_window_config(4);
    config.members[PAYER.index()].node_count = 3;
    let mut simulation = start_network(config)?;
    let batches = simulation.fill_window(&[PAYEE; FULL_COUNT + 2], FULL_COUNT)?;
    let skip_index = batches[FULL_COUNT - 1].header().index + 1;
    simulation.crash_process(simulation.find_leader(PAYER).unwrap());
    simulation.wait_for("a skip above the uncertified headers", |simulation| {
        let signed = &simulation.checker.signed_headers[PAYER.index()];
        signed.iter().any(|header| header.index == skip_index && header.is_skip())
    })?;
    assert_eq!(simulation.get_certified_index(PAYER) + 1, batches[0].header().index);
    simulation.network.filter = None;
    assert_eq!(simulation.wait_for_sequences()?, Vec::from_iter(1..=FULL_COUNT as u64 + 2));
    simulation.finish_with_details()
}

#[test]
fn recovery_finishes_the_locked_part_of_a_forgotten_window_and_voids_the_rest() -> Outcome {
    let mut simulation = start_network(create_window_config(7))?;
    let batches = simulation.fill_window(&[PAYEE; FULL_COUNT], FULL_COUNT)?;
    // Only one report has the longest chain.
    simulation.lock_batches(&batches[..2], &list_members([2, 3]))?;
    simulation.lock_batches(&batches[..6], &[AccountId(4)])?;
    simulation.restore_member(PAYER, DiskImage::default())?;
    simulation.network.filter = None;
    let sequences = simulation.wait_for_sequences()?;
    assert_eq!(sequences[..6], [1, 2, 3, 4, 5, 6]);
    let end_sequence = batches[FULL_COUNT - 1].header().next_sequence();
    assert!(sequences[6..].iter().all(|&sequence| sequence >= end_sequence), "{sequences:?}");
    for batch in &batches[6..] {
        assert!(!simulation.try_certificate(batch, &[1, 2, 3, 4, 5, 6])?);
    }
    simulation.finish_with_details()?;
    assert_eq!(simulation.report.counts["rollback reported"], 1);
    Ok(())
}

/// The recovery's reports precede the locks, so the skip loses its index to the forgotten window.
#[test]
fn forgotten_window_that_is_certified_after_the_recovery_is_paid_once() -> Outcome {
    let mut simulation = start_network(create_window_config(7))?;
    let batches = simulation.fill_window(&[PAYEE; 6], 6)?;
    simulation.restore_member(PAYER, DiskImage::default())?;
    simulation.wait_for("the skip", |simulation| {
        let signed = &simulation.checker.signed_headers[PAYER.index()];
        signed.iter().any(|header| header.is_skip() && header.sequence_count > 0)
    })?;
    let endorsers = list_members(2..7);
    let last_bundle = simulation.lock_batches(&batches, &endorsers)?;
    simulation.reveal_certificate(&last_bundle, &endorsers)?;
    simulation.network.filter = None;
    assert_eq!(simulation.wait_for_sequences()?, [1, 2, 3, 4, 5, 6]);
    simulation.finish_with_details()
}

#[test]
fn seal_executes_the_reported_part_of_a_window_and_the_rest_is_paid_afterwards() -> Outcome {
    let mut simulation = start_network(create_window_config(7))?;
    let batches = simulation.fill_window(&[PAYEE; 6], 6)?;
    simulation.lock_batches(&batches[..3], &list_members([2, 3]))?;
    // The payer would otherwise give the ledger its whole window.
    let host = simulation.get_hosts(PAYER)[0];
    simulation.set_paused(host, true);
    simulation.submit_as_member(PAYER, Transaction::RequestSeal { generation: 0 });
    simulation.wait_for_seal(PAYER)?;
    simulation.set_paused(host, false);
    // The next skip reaches nobody yet. The client's checks require that no omitted payment is queued again.
    simulation.run_for(3_000)?;
    simulation.submit_payments(PAYER.index(), &[3, 4, 5]);
    simulation.run_for(3_000)?;
    simulation.network.filter = None;
    let sequences = simulation.wait_for_sequences()?;
    assert_eq!(sequences[..3], [1, 2, 3]);
    assert!(sequences[3] > 6 && sequences.is_sorted(), "{sequences:?}");
    assert!(!simulation.report.counts.contains_key("rollback reported"));
    simulation.finish_with_details()
}

/// Only [`PAYEE`] has the ids of a forgotten window, and it is offline while that is certified. Before the payer
/// returns, `decide_window` gets the bundle of the last header. The payee has locked `payee_lock_count` of 8 batches.
fn recover_ids_from_an_offline_payee(
    payee_lock_count: usize,
    retains_batches: bool,
    decide_window: fn(&mut Simulation, &Bundle) -> Outcome,
) -> Outcome {
    let mut config = create_window_config(10);
    if !retains_batches {
        config.tuning.recent_bytes = 0;
    }
    let mut simulation = start_network(config)?;
    let payees =
        [AccountId(3), PAYEE, AccountId(3), PAYEE, PAYEE, AccountId(3), AccountId(3), AccountId(3)];
    let batches = simulation.fill_window(&payees, payees.len())?;
    if payee_lock_count > 0 {
        simulation.lock_batches(&batches[..payee_lock_count], &[PAYEE])?;
    }
    let last_bundle = simulation.lock_batches(&batches, &list_members(3..9))?;
    simulation.crash_member(PAYEE);
    simulation.crash_member(PAYER);
    decide_window(&mut simulation, &last_bundle)?;
    simulation.restore_member(PAYER, DiskImage::default())?;
    simulation.network.filter = None;
    simulation.wait_for("the end of the recovery", |simulation| {
        let head = simulation.checker.chains.cut().get_head(PAYER).unwrap().header();
        head.index > batches[payees.len() - 1].header().index + 1 && !head.is_seal()
    })?;
    simulation.run_for(10_000)?;
    simulation.start_member(PAYEE)?;
    assert_eq!(simulation.wait_for_sequences()?, Vec::from_iter(1..=8));
    simulation.finish_with_details()
}

#[test]
fn offline_payee_keeps_the_ids_of_a_forgotten_window() -> Outcome {
    recover_ids_from_an_offline_payee(5, false, |_, _| Ok(()))
}

#[test]
fn offline_payee_keeps_the_ids_of_a_sealed_window() -> Outcome {
    recover_ids_from_an_offline_payee(5, false, |simulation, _| {
        simulation.submit_as_member(PAYER, Transaction::RequestSeal { generation: 0 });
        simulation.wait_for_seal(PAYER)
    })
}

/// The payer then merges only the last header.
#[test]
fn offline_payee_keeps_the_ids_of_a_window_that_was_certified_without_its_payer() -> Outcome {
    recover_ids_from_an_offline_payee(8, false, |simulation, last_bundle| {
        simulation.reveal_certificate(last_bundle, &list_members(3..8))
    })
}

#[test]
fn offline_payee_keeps_the_ids_beyond_its_locked_prefix() -> Outcome {
    recover_ids_from_an_offline_payee(1, true, |_, _| Ok(()))
}

/// The recovering payer finishes the batches, and is then the only member with their rows.
#[test]
fn payee_without_locks_keeps_the_ids_of_a_forgotten_window() -> Outcome {
    recover_ids_from_an_offline_payee(1, false, |_, _| Ok(()))
}

#[test]
fn payee_without_locks_keeps_the_ids_of_a_sealed_window() -> Outcome {
    recover_ids_from_an_offline_payee(1, false, |simulation, _| {
        simulation.submit_as_member(PAYER, Transaction::RequestSeal { generation: 0 });
        simulation.wait_for_seal(PAYER)
    })
}

#[test]
fn payee_without_locks_keeps_the_ids_of_a_window_that_was_certified_before_a_seal() -> Outcome {
    recover_ids_from_an_offline_payee(0, true, |simulation, last_bundle| {
        simulation.reveal_certificate(last_bundle, &list_members(3..9))?;
        simulation.submit_as_member(PAYER, Transaction::RequestSeal { generation: 0 });
        simulation.wait_for_seal(PAYER)
    })
}

/// The payee stores remittances above 64 KiB only with a lock, and the seal outlasts their usual lifetime.
#[test]
fn payee_without_locks_keeps_the_ids_of_a_large_sealed_batch() -> Outcome {
    const PAYMENT_COUNT: usize = 2_000;
    let mut config = create_window_config(7);
    (config.tuning.max_batch_payments, config.members[PAYER.index()].deposit) =
        (PAYMENT_COUNT, 10 * DEPOSIT);
    let mut simulation = start_network(config)?;
    let client = &mut simulation.groups[PAYER.index()].client;
    for _ in 0..PAYMENT_COUNT {
        let index = client.add_payment(PAYEE, 1);
        client.payments[index].request.remittance.reference = format!("{index:x>60}");
    }
    simulation.submit_payments(PAYER.index(), &Vec::from_iter(0..PAYMENT_COUNT));
    let batches = simulation.fill_window(&[], 1)?;
    assert_eq!(batches[0].header().sequence_count as usize, PAYMENT_COUNT);
    simulation.lock_batches(&batches, &[AccountId(3)])?;
    simulation.crash_member(PAYER);
    simulation.run_for(60_000)?;
    simulation.submit_as_member(PAYER, Transaction::RequestSeal { generation: 0 });
    simulation.wait_for_seal(PAYER)?;
    simulation.run_for(5_000)?;
    let feed = &simulation.groups[PAYEE.index()].client.feed;
    assert!(feed.get_received_total(PAYER) > 0 && feed.has_all_details());
    Ok(())
}

/// The payer submits its own window to the seal, so only the ledger has the rows once the payer is wiped.
#[test]
fn payee_keeps_the_ids_of_a_sealed_window_that_only_its_payer_has_locked() -> Outcome {
    for is_payee_paused in [false, true] {
        let mut simulation = start_network(create_window_config(10))?;
        let batches = simulation.fill_window(&[PAYEE; 6], 6)?;
        simulation.lock_batches(&batches, &[PAYER])?;
        let payee_host = simulation.get_hosts(PAYEE)[0];
        simulation.set_paused(payee_host, is_payee_paused);
        simulation.submit_as_member(PAYER, Transaction::RequestSeal { generation: 0 });
        while simulation.ledger.view().get_account(PAYER).seal.is_none() {
            simulation.run_for(10)?;
        }
        simulation.run_for(simulation.config.parameters.block_interval_ms / 2)?;
        simulation.crash_member(PAYER);
        simulation.wait_for_seal(PAYER)?;
        simulation.restore_member(PAYER, DiskImage::default())?;
        simulation.network.filter = None;
        simulation.run_for(20_000)?;
        simulation.set_paused(payee_host, false);
        assert_eq!(simulation.wait_for_sequences()?, Vec::from_iter(1..=6));
        simulation.finish_with_details()?;
    }
    Ok(())
}

#[test]
fn payer_completes_backed_up_receipts_with_the_certificate_of_a_descendant() -> Outcome {
    let mut config = create_window_config(10);
    (config.tuning.receipt_backup_count, config.tuning.recent_bytes) = (3, 0);
    let mut simulation = start_network(config)?;
    simulation.crash_member(PAYEE);
    simulation.run_for(5_000)?;
    let batches = simulation.fill_window(&[PAYEE, AccountId(3), PAYEE, AccountId(3)], 4)?;
    simulation.run_for(1_000)?;
    simulation.crash_member(PAYER);
    let endorsers = list_members(3..10);
    let last_bundle = simulation.lock_batches(&batches, &endorsers)?;
    simulation.reveal_certificate(&last_bundle, &endorsers)?;
    simulation.network.filter = None;
    simulation.restore_member(PAYER, DiskImage::default())?;
    simulation.wait_for("the backed-up ids", |simulation| {
        let process = simulation.hosts[simulation.get_hosts(PAYER)[0]].process.as_ref().unwrap();
        let state = process.node.get_committed_state();
        state.cut().get_totals(PAYER).get(PAYEE) > 0 && !state.has_forgotten_ids()
    })?;
    simulation.start_member(PAYEE)?;
    simulation.finish_with_details()
}

/// The payer loses its disks with two withdrawals in flight, which `decide_window` then has executed.
fn recover_pending_withdrawals(decide_window: fn(&mut Simulation, &Bundle) -> Outcome) -> Outcome {
    let mut config = create_window_config(7);
    (config.tuning.receipt_backup_count, config.tuning.recent_bytes) = (3, 0);
    let mut simulation = start_network(config)?;
    let ledger = simulation.membership.config.ledger_payee();
    let batches = simulation.fill_window(&[ledger, AccountId(3), ledger], 3)?;
    simulation.run_for(1_000)?;
    simulation.crash_member(PAYER);
    let last_bundle = simulation.lock_batches(&batches, &list_members(2..7))?;
    decide_window(&mut simulation, &last_bundle)?;
    simulation.network.filter = None;
    simulation.restore_member(PAYER, DiskImage::default())?;
    simulation.wait_for("the withdrawals' ids", |simulation| {
        let process = simulation.hosts[simulation.get_hosts(PAYER)[0]].process.as_ref().unwrap();
        let state = process.node.get_committed_state();
        state.cut().get_totals(PAYER).get(ledger) > 0 && !state.has_forgotten_ids()
    })?;
    assert_eq!(simulation.wait_for_sequences()?, [1, 2, 3]);
    simulation.finish_with_details()
}

#[test]
fn pending_withdrawal_that_a_seal_executes_keeps_its_id() -> Outcome {
    recover_pending_withdrawals(|simulation, _| {
        simulation.submit_as_member(PAYER, Transaction::RequestSeal { generation: 0 });
        simulation.wait_for_seal(PAYER)
    })
}

#[test]
fn pending_withdrawal_that_is_certified_without_its_payer_keeps_its_id() -> Outcome {
    recover_pending_withdrawals(|simulation, last_bundle| {
        simulation.reveal_certificate(last_bundle, &list_members(2..7))
    })
}

#[test]
fn pending_withdrawal_that_the_recovery_finishes_keeps_its_id() -> Outcome {
    recover_pending_withdrawals(|_, _| Ok(()))
}

#[test]
fn forgotten_header_that_a_recovery_has_voided_blocks_no_takeover() -> Outcome {
    (0..2).try_for_each(take_over_despite_a_forgotten_header)
}

/// A witness has kept the last header of a forgotten window, and shows it once `replica` has crashed.
fn take_over_despite_a_forgotten_header(replica: usize) -> Outcome {
    let mut config = create_window_config(7);
    config.members[PAYER.index()].node_count = 2;
    let mut simulation = start_network(config)?;
    let batches = simulation.fill_window(&[PAYEE; FULL_COUNT], FULL_COUNT)?;
    let forgotten = batches[FULL_COUNT - 1].signed();
    simulation.checker.note_rollback(PAYER);
    let hosts = simulation.get_hosts(PAYER);
    hosts.iter().for_each(|&host| simulation.replace_disk(host, DiskImage::default()));
    simulation.network.filter = None;
    // Repeated payments would extend the chain beyond that header.
    simulation.groups[PAYER.index()].client.payments.clear();
    simulation.start_member(PAYER)?;
    simulation.pay_and_wait(PAYER, AccountId(3))?;
    simulation.run_for(10_000)?;
    assert!(simulation.get_certified_index(PAYER) + 2 < forgotten.header.index);
    simulation.crash_process(hosts[replica]);
    assert!(simulation.hosts[hosts[replica]].process.is_none());
    let reply = NodeMessage::Failover(Box::new(FailoverMessage::Reply {
        request: WitnessRequest::Store(WriterRecord::default()),
        committee_version: 0,
        is_complete: false,
        register: Default::default(),
        latest_header: Some(Box::new(forgotten.clone())),
    }));
    for _ in 0..2_000 {
        // The simulator removes the header from the replies of a Byzantine member.
        simulation.send_as_member(AccountId(6), &[PAYER], PeerMessage::Node(reply.clone()));
        simulation.run_for(5)?;
    }
    simulation.pay_and_wait(PAYER, AccountId(3)).map(drop)
}
