//! A payment is reported as saved only once another member has its id and texts.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use kupari_protocol::PeerMessage;
use kupari_protocol::api::{HoldReason, PaymentStatus, WaitingOn};
use kupari_protocol::history::{HistoryStore, ReceiptCopy};
use kupari_protocol::message::FeedMessage;
use kupari_types::AccountId;

use super::{BYZANTINE, create_config, start_network};
use crate::Config;
use crate::disk::DiskImage;
use crate::report::Outcome;
use crate::simulation::Simulation;

pub(super) const PAYER: AccountId = AccountId(0);
const PAYEE: AccountId = AccountId(1);

pub(super) fn create_single_node_config(member_count: usize) -> Config {
    let mut config = create_config(member_count, 0);
    config.members.iter_mut().for_each(|member| member.node_count = 1);
    config.parameters.closing_window_blocks = 10_000;
    config
}

fn is_copy_request(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Feed(FeedMessage::StoreReceiptCopies { .. }))
}

impl Simulation {
    /// Submits a payment of [`PAYER`], and returns its index.
    fn start_payment(&mut self, payee: AccountId) -> usize {
        let index = self.groups[PAYER.index()].client.add_payment(payee, 0);
        self.submit_payments(PAYER.index(), &[index]);
        index
    }

    fn is_reported_saved(&self, index: usize) -> bool {
        self.groups[PAYER.index()].client.payments[index].get_saved_sequence().is_some()
    }

    /// Wipes [`PAYER`], and waits until it has the ids of its payments again.
    pub(super) fn wipe_payer_and_recover_ids(&mut self) -> Outcome {
        self.restore_member(PAYER, DiskImage::default())?;
        self.wait_for_payer_ids()
    }

    fn wait_for_payer_ids(&mut self) -> Outcome {
        self.wait_for("the payer's ids", |simulation| {
            let process = simulation.hosts[simulation.get_hosts(PAYER)[0]].process.as_ref();
            let state = process.unwrap().node.get_committed_state();
            state.cut().get_outflow(PAYER) == simulation.checker.chains.cut().get_outflow(PAYER)
                && !state.has_forgotten_ids()
        })
    }
}

#[test]
fn payment_is_not_reported_until_its_payee_or_three_other_members_have_its_id() -> Outcome {
    let mut simulation = start_network(create_single_node_config(7))?;
    let holder_count = Rc::new(Cell::new(2));
    let allowed_count = holder_count.clone();
    simulation.set_filter(move |from, to, message| match message {
        PeerMessage::Feed(_) if (from, to) == (PAYER, PAYEE) => false,
        _ => !is_copy_request(message) || to.0 >= 7 - allowed_count.get(),
    });
    simulation.pay_and_wait(PAYER, AccountId(2))?;
    let index = simulation.groups[PAYER.index()].client.add_payment(PAYEE, 1);
    simulation.submit_payments(PAYER.index(), &[index]);
    simulation.run_for(4_000)?;
    assert!(simulation.checker.chains.cut().get_totals(PAYER).get(PAYEE) > 0);
    assert!(!simulation.is_reported_saved(index));
    holder_count.set(3);
    simulation.wait_for("the report", |simulation| simulation.is_reported_saved(index))?;
    simulation.network.filter = None;
    simulation.finish()
}

#[test]
fn connected_payee_causes_no_copy() -> Outcome {
    let mut simulation = start_network(create_config(7, 0))?;
    simulation.set_filter(|_, _, message| {
        assert!(!is_copy_request(message));
        true
    });
    for payee in (1..7).map(AccountId) {
        simulation.pay_and_wait(PAYER, payee)?;
    }
    Ok(())
}

#[test]
fn ids_survive_a_disk_loss_although_all_successors_ignore_the_copies() -> Outcome {
    let mut config = create_single_node_config(28);
    config.tuning.recent_bytes = 0;
    let mut simulation = start_network(config)?;
    simulation.set_filter(|from, to, message| {
        from != PAYER || to.0 > 8 || !matches!(message, PeerMessage::Feed(_))
    });
    for _ in 0..3 {
        simulation.pay_and_wait(PAYER, PAYEE)?;
    }
    simulation.wipe_payer_and_recover_ids()?;
    simulation.network.filter = None;
    simulation.finish()?;
    assert!(simulation.groups[PAYEE.index()].client.feed.has_all_details());
    Ok(())
}

#[test]
fn ids_of_a_long_absence_return_in_pages_and_between_those_of_the_payee() -> Outcome {
    let mut config = create_single_node_config(7);
    config.tuning.max_batch_payments = 1;
    let mut simulation = start_network(config)?;
    simulation.pay_and_wait(PAYER, PAYEE)?;
    simulation.crash_member(PAYEE);
    // More copies than fit in one page, or in the backup of version 8.
    let indexes = Vec::from_iter((0..1_500).map(|_| simulation.start_payment(PAYEE)));
    simulation
        .wait_for("the reports", |it| indexes.iter().all(|&index| it.is_reported_saved(index)))?;
    simulation.crash_member(PAYER);
    simulation.start_member(PAYEE)?;
    simulation.wipe_payer_and_recover_ids()?;
    simulation.finish()?;
    assert!(simulation.groups[PAYEE.index()].client.feed.has_all_details());
    Ok(())
}

#[test]
fn new_leader_copies_the_receipts_that_its_predecessor_could_not() -> Outcome {
    let mut simulation = start_network(create_single_node_config(7))?;
    simulation
        .set_filter(|from, _, message| from != PAYER || !matches!(message, PeerMessage::Feed(_)));
    let index = simulation.groups[PAYER.index()].client.add_payment(PAYEE, 1);
    simulation.submit_payments(PAYER.index(), &[index]);
    simulation.run_for(3_000)?;
    simulation.crash_member(PAYER);
    simulation.crash_member(PAYEE);
    simulation.start_member(PAYER)?;
    simulation.run_for(3_000)?;
    assert!(!simulation.is_reported_saved(index));
    simulation.network.filter = None;
    simulation.wait_for("the report", |simulation| simulation.is_reported_saved(index))?;
    simulation.wipe_payer_and_recover_ids()
}

#[test]
fn payments_to_an_offline_payee_wait_beyond_the_quota_and_no_others_do() -> Outcome {
    let mut config = create_single_node_config(7);
    config.tuning.receipt_quota_bytes = 100;
    let mut simulation = start_network(config)?;
    simulation.crash_member(PAYEE);
    simulation.run_for(5_000)?;
    simulation.pay_and_wait(PAYER, PAYEE)?;
    let index = simulation.groups[PAYER.index()].client.add_payment(PAYEE, 1);
    simulation.wait_for("the hold", |simulation| {
        let expected = WaitingOn::Hold(HoldReason::Payee);
        let status = simulation.groups[PAYER.index()].client.payments[index].status;
        matches!(status, Some(PaymentStatus::Queued { waiting_on, .. }) if waiting_on == expected)
    })?;
    simulation.pay_and_wait(PAYER, AccountId(2))?;
    assert!(!simulation.is_reported_saved(index));
    simulation.start_member(PAYEE)?;
    simulation.wait_for("the held payment", |simulation| simulation.is_reported_saved(index))?;
    simulation.finish()
}

#[test]
fn settled_payment_is_reported_once_one_member_has_its_id() -> Outcome {
    const HOLDER: AccountId = AccountId(5);
    let mut simulation = start_network(create_single_node_config(7))?;
    simulation
        .set_filter(|from, _, message| from != PAYER || !matches!(message, PeerMessage::Feed(_)));
    let index = simulation.groups[PAYER.index()].client.add_payment(PAYEE, 1);
    simulation.submit_payments(PAYER.index(), &[index]);
    simulation.run_for(3_000)?;
    [1, 2, 3].into_iter().for_each(|member| simulation.crash_member(AccountId(member)));
    simulation.wait_for("the settlement", |simulation| {
        let process = simulation.hosts[simulation.get_hosts(PAYER)[0]].process.as_ref();
        let ledger = process.unwrap().node.get_committed_state().ledger();
        ledger.get_account(PAYER).settled_next_sequence
            == simulation.checker.chains.cut().get_next_sequence(PAYER)
    })?;
    simulation.run_for(10_000)?;
    assert!(!simulation.is_reported_saved(index));
    simulation.set_filter(|_, to, message| to == HOLDER || !is_copy_request(message));
    simulation.wait_for("the report", |simulation| simulation.is_reported_saved(index))?;
    simulation.crash_member(PAYER);
    (1..4).try_for_each(|member| simulation.start_member(AccountId(member)))?;
    simulation.wipe_payer_and_recover_ids()
}

#[test]
fn copies_beyond_a_holders_quota_go_to_later_members_and_a_recovery_waits_for_those() -> Outcome {
    let mut config = create_single_node_config(28);
    (config.tuning.receipt_quota_bytes, config.tuning.details_timeout_ms) = (30_000, 3_000);
    config.tuning.recent_bytes = 0;
    let mut simulation = start_network(config)?;
    let holders = Rc::new(RefCell::new(Vec::new()));
    let acknowledging_holders = holders.clone();
    simulation.set_filter(move |from, to, message| match message {
        PeerMessage::Feed(FeedMessage::ReceiptCopiesAck(_)) => {
            acknowledging_holders.borrow_mut().push(from);
            true
        }
        PeerMessage::Feed(FeedMessage::StoreReceiptBackup(_)) => false,
        _ => (from, to) != (PAYER, PAYEE) || !matches!(message, PeerMessage::Feed(_)),
    });
    // Each holder accepts a third of the payer's quota, which therefore outlasts the successors' shares.
    while holders.take().iter().min().is_none_or(|holder| holder.0 < 8) {
        simulation.pay_and_wait(PAYER, PAYEE)?;
    }
    let last_holders = (8..14).map(AccountId);
    last_holders.clone().for_each(|holder| simulation.crash_member(holder));
    simulation.restore_member(PAYER, DiskImage::default())?;
    // The payee now answers that it lacks the ids.
    simulation.network.filter = None;
    simulation.run_for(30_000)?;
    last_holders.into_iter().try_for_each(|holder| simulation.start_member(holder))?;
    simulation.wait_for_payer_ids()
}

#[test]
fn id_of_a_withdrawal_survives_a_disk_loss() -> Outcome {
    let mut simulation = start_network(create_single_node_config(7))?;
    let ledger = simulation.membership.config.ledger_payee();
    for payee in [ledger, PAYEE, ledger] {
        simulation.pay_and_wait(PAYER, payee)?;
    }
    simulation.wipe_payer_and_recover_ids()?;
    simulation.pay_and_wait(PAYER, ledger)?;
    simulation.finish()
}

#[test]
#[should_panic(expected = "copies of payments that were never made")]
fn member_without_payments_stores_no_copies_at_others() {
    const COPY_BYTES: usize = 1 << 20;
    let mut simulation = start_network(create_config(4, 1)).unwrap();
    let get_history_bytes = |simulation: &mut Simulation| {
        let host = simulation.find_leader(PAYEE).unwrap();
        simulation.hosts[host].process.as_mut().unwrap().node.history_mut().get_end().offset
    };
    let earlier_bytes = get_history_bytes(&mut simulation);
    let ciphertext = vec![0; COPY_BYTES].into();
    let copies = vec![ReceiptCopy { payee: AccountId(2), next_sequence: 2, ciphertext }];
    let message = FeedMessage::StoreReceiptCopies { nonce: 0, copies };
    simulation.send_as_member(BYZANTINE, &[PAYEE], message.into());
    simulation.run_for(3_000).unwrap();
    let added_bytes = get_history_bytes(&mut simulation) - earlier_bytes;
    assert!(
        added_bytes < COPY_BYTES as u64,
        "the history has {added_bytes} bytes of copies of payments that were never made"
    );
}
