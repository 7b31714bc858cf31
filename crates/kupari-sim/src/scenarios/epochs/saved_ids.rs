//! A payer that loses its disks gets its ids back although their payees and first holders no longer have them.

use std::collections::BTreeSet;

use kupari_protocol::PeerMessage;
use kupari_protocol::api::PaymentOptions;
use kupari_protocol::history::{
    HistoryBody, HistoryPosition, HistoryStore, INVOICE_LIST_KEY, IdState,
};
use kupari_protocol::message::FeedMessage;
use kupari_types::ledger::{ACTIVATION_BLOCK_COUNT, OwnerAction};
use kupari_types::{AccountId, NodeKeys};

use super::keys::get_owner_keys;
use crate::crypto::{RecordingSigner, create_key_record};
use crate::disk::DiskImage;
use crate::report::Outcome;
use crate::scenarios::receipt_copies::{PAYER, create_single_node_config};
use crate::scenarios::start_network;
use crate::simulation::Simulation;

/// No successor of [`PAYER`].
const PAYEE: AccountId = AccountId(6);
const SUCCESSORS: [AccountId; 3] = [AccountId(1), AccountId(2), AccountId(3)];

impl Simulation {
    fn remove_member(&mut self, member: AccountId) -> Outcome {
        self.submit_as_owner(member, OwnerAction::Leave)?;
        self.repeat_until("a departure", |it| !it.membership.committee.contains(member))?;
        self.crash_member(member);
        self.run_for(3_000)
    }
}

/// Returns a network in which [`PAYER`] has paid [`PAYEE`] and another member in turn.
fn start_with_payments(member_count: usize) -> Outcome<Simulation> {
    let mut config = create_single_node_config(member_count);
    config.tuning.recent_bytes = 0;
    let mut simulation = start_network(config)?;
    for payee in [PAYEE, AccountId(5), PAYEE] {
        simulation.pay_and_wait(PAYER, payee)?;
    }
    Ok(simulation)
}

#[test]
fn ids_survive_the_departure_of_their_payee() -> Outcome {
    let mut simulation = start_with_payments(7)?;
    simulation.remove_member(PAYEE)?;
    simulation.wipe_payer_and_recover_ids()?;
    simulation.pay_and_wait(PAYER, AccountId(5)).map(drop)
}

#[test]
fn ids_survive_the_departure_of_every_holder_of_their_copies() -> Outcome {
    let mut simulation = start_with_payments(13)?;
    simulation.crash_member(PAYEE);
    simulation.run_for(5_000)?;
    simulation.pay_and_wait(PAYER, PAYEE)?;
    SUCCESSORS.into_iter().try_for_each(|holder| simulation.remove_member(holder))?;
    simulation.wipe_payer_and_recover_ids()
}

#[test]
fn ids_survive_if_both_parties_lose_their_disks_at_once() -> Outcome {
    let mut simulation = start_with_payments(7)?;
    simulation.run_for(200)?;
    simulation.crash_member(PAYER);
    simulation.restore_member(PAYEE, DiskImage::default())?;
    simulation.wipe_payer_and_recover_ids()?;
    simulation.finish()?;
    assert!(simulation.groups[PAYEE.index()].client.feed.has_all_details());
    Ok(())
}

#[test]
fn payee_that_returns_no_ids_holds_no_payment() -> Outcome {
    let mut simulation = start_with_payments(7)?;
    simulation.set_filter(|from, _, message| {
        from != PAYEE || !matches!(message, PeerMessage::Feed(FeedMessage::ReceiptPage(_)))
    });
    // The second recovery needs the segments that were sent after the first.
    for _ in 0..2 {
        simulation.run_for(1_000)?;
        simulation.wipe_payer_and_recover_ids()?;
        simulation.pay_and_wait(PAYER, PAYEE)?;
    }
    simulation.finish()
}

#[test]
fn payer_refills_successors_that_lose_their_disks_also_from_recovered_payments() -> Outcome {
    let mut simulation = start_with_payments(10)?;
    simulation.run_for(1_000)?;
    simulation.wipe_payer_and_recover_ids()?;
    // More than one segment, and more than one page of them.
    let indexes =
        Vec::from_iter((0..3_000).map(|_| simulation.groups[0].client.add_payment(PAYEE, 0)));
    indexes.chunks(1_000).for_each(|chunk| simulation.submit_payments(0, chunk));
    simulation.pay_and_wait(PAYER, PAYEE)?;
    for holder in SUCCESSORS {
        simulation.restore_member(holder, DiskImage::default())?;
        simulation.wait_for("the end of an abstention", |it| it.checker.is_voting(holder))?;
        simulation.run_for(3_000)?;
    }
    simulation.crash_member(PAYEE);
    simulation.wipe_payer_and_recover_ids()
}

#[test]
fn id_of_a_withdrawal_in_version_8_gets_a_copy_after_the_activation() -> Outcome {
    let mut config = create_single_node_config(7);
    config.first_active_version = 8;
    let mut simulation = start_network(config)?;
    simulation.ledger.server.set_supported_version(8);
    simulation.pay_and_wait(PAYER, simulation.membership.config.ledger_payee())?;
    assert_eq!(simulation.ledger.view().governance.upgrade.active_version, 8);
    simulation.ledger.server.set_supported_version(9);
    simulation
        .run_for(3 * ACTIVATION_BLOCK_COUNT * simulation.config.parameters.block_interval_ms)?;
    simulation.wipe_payer_and_recover_ids()
}

#[test]
#[should_panic(expected = "timeout while waiting for the payer's ids")]
fn id_survives_if_both_parties_lose_their_disks_before_a_successor_has_it() {
    let mut simulation = start_with_payments(7).unwrap();
    simulation.set_filter(|_, _, message| {
        !matches!(message, PeerMessage::Feed(FeedMessage::AppendSegment(_)))
    });
    simulation.pay_and_wait(PAYER, PAYEE).unwrap();
    simulation.crash_member(PAYER);
    simulation.restore_member(PAYEE, DiskImage::default()).unwrap();
    simulation.wipe_payer_and_recover_ids().unwrap();
}

#[test]
#[should_panic(expected = "timeout while waiting for the payer's ids")]
fn id_of_a_withdrawal_survives_a_disk_loss_in_version_8() {
    let mut config = create_single_node_config(7);
    config.first_active_version = 8;
    let mut simulation = start_network(config).unwrap();
    simulation.ledger.server.set_supported_version(8);
    simulation.pay_and_wait(PAYER, simulation.membership.config.ledger_payee()).unwrap();
    simulation.wipe_payer_and_recover_ids().unwrap();
}

#[test]
fn ids_after_a_lost_one_return_from_segments() -> Outcome {
    recover_ids_after_a_lost_one(false)
}

#[test]
#[should_panic(expected = "an id after the lost one has not returned")]
fn ids_after_a_lost_one_return_from_segments_under_a_replaced_key() {
    recover_ids_after_a_lost_one(true).unwrap();
}

fn recover_ids_after_a_lost_one(replaces_key: bool) -> Outcome {
    let mut simulation = start_with_payments(7)?;
    simulation.run_for(1_000)?;
    simulation.set_filter(|_, _, message| {
        !matches!(message, PeerMessage::Feed(FeedMessage::AppendSegment(_)))
    });
    simulation.pay_and_wait(PAYER, PAYEE)?;
    simulation.crash_member(PAYER);
    simulation.restore_member(PAYEE, DiskImage::default())?;
    simulation.restore_member(PAYER, DiskImage::default())?;
    simulation.repeat_until("the lost range", |simulation| {
        let process = simulation.hosts[simulation.get_hosts(PAYER)[0]].process.as_ref().unwrap();
        !process.node.get_committed_state().unrecovered().is_empty()
    })?;
    simulation.network.filter = None;
    // The client confirms them, and they exceed the lost sum.
    for _ in 0..3 {
        simulation.pay_and_wait(PAYER, PAYEE)?;
    }
    simulation.run_for(10_000)?;
    if replaces_key {
        simulation.rotate_keys(PAYER, 60_000)?;
    }
    simulation.crash_member(PAYEE);
    simulation.restore_member(PAYER, DiskImage::default())?;
    simulation.run_for(20_000)?;
    let host = simulation.get_hosts(PAYER)[0];
    let history = simulation.hosts[host].process.as_mut().unwrap().node.history_mut();
    for payment in simulation.groups[PAYER.index()].client.payments.iter().rev().take(3) {
        let id_state = history.find_id_state(&payment.request.remittance.id).unwrap();
        assert_eq!(id_state, IdState::Used, "an id after the lost one has not returned");
    }
    Ok(())
}

/// The payer replaces its key with intact disks, and loses them a minute later, while the payee is down.
fn recover_ids_from_before_a_new_key(is_key_lost: bool) -> Outcome {
    let mut simulation = start_with_payments(7)?;
    simulation.run_for(1_000)?;
    if is_key_lost {
        let (record, keys) = (create_key_record(PAYER, 1), RecordingSigner::from_version(PAYER, 1));
        let action = OwnerAction::ChangeNodeKey {
            owner_key: Some(get_owner_keys(PAYER).get_public_key()),
            node_keys: Some(Box::new(NodeKeys::new(&record, keys.as_ref(), Vec::new()))),
        };
        simulation.submit_as_owner(PAYER, action)?;
        simulation
            .repeat_until("a key change", |it| it.membership.registry.has_lost_secrets(PAYER))?;
        simulation.crash_member(PAYER);
        let host = simulation.get_hosts(PAYER)[0];
        simulation.hosts[host].key_version = 1;
        simulation.start_member(PAYER)?;
    } else {
        simulation.rotate_keys(PAYER, 0)?;
    }
    simulation.pay_and_wait(PAYER, AccountId(5))?;
    simulation.run_for(60_000)?;
    simulation.crash_member(PAYEE);
    simulation.wipe_payer_and_recover_ids()
}

#[test]
fn ids_from_before_a_replaced_key_return_from_segments() -> Outcome {
    recover_ids_from_before_a_new_key(false)
}

#[test]
#[should_panic(expected = "timeout while waiting for the payer's ids")]
fn ids_from_before_a_lost_key_return_from_segments() {
    recover_ids_from_before_a_new_key(true).unwrap();
}

#[test]
fn invoice_list_survives_a_disk_loss_before_a_successor_has_its_segment() -> Outcome {
    let mut simulation = start_with_payments(7)?;
    simulation.set_filter(|_, _, message| {
        !matches!(message, PeerMessage::Feed(FeedMessage::AppendSegment(_)))
    });
    recover_invoice_lists(&mut simulation)
}

#[test]
fn invoice_list_survives_a_disk_loss_if_only_slow_members_beyond_the_successors_have_it() -> Outcome
{
    let mut simulation = start_with_payments(10)?;
    let mut delayed_holders = BTreeSet::new();
    simulation.set_filter(move |from, to, message| match message {
        PeerMessage::Feed(
            FeedMessage::AppendSegment(_) | FeedMessage::StoreReceiptCopies { .. },
        ) => !SUCCESSORS.contains(&to),
        // The first page with copies from each holder is lost, so the payer must repeat its query.
        PeerMessage::Feed(FeedMessage::ReceiptCopyPages(pages)) if !SUCCESSORS.contains(&from) => {
            pages.iter().all(|page| page.copies.is_empty()) || !delayed_holders.insert(from)
        }
        _ => true,
    });
    recover_invoice_lists(&mut simulation)
}

#[test]
#[should_panic(expected = "the recovered invoice lists differ")]
fn invoice_list_survives_a_disk_loss_while_its_holders_return_no_copies() {
    let mut simulation = start_with_payments(10).unwrap();
    simulation.set_filter(|from, _, message| {
        !SUCCESSORS.contains(&from)
            || !matches!(message, PeerMessage::Feed(FeedMessage::ReceiptCopyPages(_)))
    });
    recover_invoice_lists(&mut simulation).unwrap();
}

/// Saves payments with invoice lists, wipes [`PAYER`], and asserts that its history has every list again.
fn recover_invoice_lists(simulation: &mut Simulation) -> Outcome {
    // More than one copy of lists.
    let client = &mut simulation.groups[PAYER.index()].client;
    let indexes = Vec::from_iter((0..100).map(|_| client.add_payment(PAYEE, 0)));
    for &index in &indexes {
        let mut options = PaymentOptions::default();
        options.metadata.insert(INVOICE_LIST_KEY.to_owned(), format!("invoice {index}"));
        client.payments[index].request.options = options.into();
    }
    simulation.submit_payments(PAYER.index(), &indexes);
    simulation.pay_and_wait(PAYER, PAYEE)?;
    simulation.wipe_payer_and_recover_ids()?;
    let host = simulation.get_hosts(PAYER)[0];
    let history = simulation.hosts[host].process.as_mut().unwrap().node.history_mut();
    let (mut position, mut lists) = (HistoryPosition::default(), Vec::new());
    while position < history.get_end() {
        let (entry, next_position) = history.read(position).unwrap();
        if let HistoryBody::RecoveredWithFields(_, fields) = &entry.body {
            lists.extend(fields.iter().filter_map(|it| it.invoice_list.clone()));
        }
        position = next_position;
    }
    let expected_lists = Vec::from_iter(indexes.iter().map(|index| format!("invoice {index}")));
    assert_eq!(lists, expected_lists, "the recovered invoice lists differ");
    Ok(())
}

#[test]
fn ids_of_an_offline_payee_survive_the_disk_loss_of_every_holder_of_their_copies() -> Outcome {
    let mut simulation = start_with_payments(10)?;
    simulation.crash_member(PAYEE);
    simulation.run_for(5_000)?;
    simulation.pay_and_wait(PAYER, PAYEE)?;
    simulation.pay_and_wait(PAYER, simulation.membership.config.ledger_payee())?;
    for holder in SUCCESSORS {
        simulation.restore_member(holder, DiskImage::default())?;
        simulation.run_for(20_000)?;
    }
    simulation.wipe_payer_and_recover_ids()
}
