//! What a member's feed reports when details are late or lost.

use kupari_protocol::PeerMessage;
use kupari_protocol::api::{Failure, PaymentStatus};
use kupari_protocol::message::FeedMessage;
use kupari_types::AccountId;
use kupari_types::ledger::Transaction;

use super::{create_config, start_network};
use crate::client::TotalKey;
use crate::disk::DiskImage;
use crate::report::Outcome;
use crate::simulation::Simulation;

const PAYER: AccountId = AccountId(1);
const PAYEE: AccountId = AccountId(2);

/// Starts members that retain no batches and back up no receipts, so that only a payer and its payee have its details.
fn start_without_retention() -> Outcome<Simulation> {
    let mut config = create_config(7, 0);
    config.tuning.recent_bytes = 0;
    config.tuning.receipt_backup_count = 0;
    config.tuning.details_timeout_ms = 10_000;
    start_network(config)
}

impl Simulation {
    fn restart_with_empty_disks(&mut self, member: AccountId) -> Outcome {
        assert!(self.checker.permit_rollback(member));
        for host in self.get_hosts(member) {
            self.replace_disk(host, DiskImage::default());
        }
        self.start_member(member)
    }

    fn wait_for_missing_range(&mut self) -> Outcome {
        self.wait_for("a missing range", |simulation| simulation.count_reports("range missing") > 0)
    }

    fn count_reports(&self, name: &str) -> u64 {
        self.report.counts.get(name).copied().unwrap_or(0)
    }
}

#[test]
fn sum_of_a_payment_that_both_parties_lost_precedes_the_later_payments() -> Outcome {
    let mut simulation = start_without_retention()?;
    simulation.pay_and_wait(PAYER, PAYEE)?;
    simulation.crash_member(PAYEE);
    simulation.pay_and_wait(PAYER, PAYEE)?;
    simulation.restart_with_empty_disks(PAYER)?;
    simulation.run_for(5_000)?;
    simulation.start_member(PAYEE)?;
    simulation.wait_for("the payer to give up", |simulation| {
        simulation.count_reports("range unrecovered") == 1
    })?;
    simulation.pay_and_wait(PAYER, PAYEE)?;
    simulation.restart_with_empty_disks(PAYEE)?;
    simulation.finish()?;
    let counts =
        ["range missing", "details received late"].map(|name| simulation.count_reports(name));
    assert_eq!(counts, [2, 0]);
    Ok(())
}

/// Checks that the client of [`PAYEE`] has read `amount` more than once, and credited it once.
fn wait_for_repeated_amount(simulation: &mut Simulation, amount: u64) -> Outcome {
    simulation.wait_for("the feed after the rollback", |simulation| {
        simulation.count_reports("payment received") > 0
            && simulation.count_reports("range missing") > 0
    })?;
    let consumer = &simulation.groups[PAYEE.index()].client.consumer;
    assert_eq!(consumer.get_credited_total(TotalKey::Pair(PAYER, PAYEE)), amount.into());
    Ok(())
}

/// Returns a network in which the client of [`PAYEE`] has read a payment, and that payment's amount.
fn start_with_known_payment() -> Outcome<(Simulation, u64)> {
    let mut simulation = start_without_retention()?;
    let amount = simulation.pay_and_wait(PAYER, PAYEE)?;
    let has_event = |simulation: &Simulation| simulation.count_reports("payment received") > 0;
    simulation.wait_for("the payee's event", has_event)?;
    Ok((simulation, amount))
}

#[test]
fn known_payment_of_an_offline_payer_is_credited_once_and_regains_its_details() -> Outcome {
    let (mut simulation, amount) = start_with_known_payment()?;
    simulation.crash_member(PAYER);
    simulation.restart_with_empty_disks(PAYEE)?;
    wait_for_repeated_amount(&mut simulation, amount)?;
    simulation.finish()?;
    assert_eq!(simulation.count_reports("details received late"), 1);
    Ok(())
}

#[test]
fn known_payment_is_credited_once_after_both_parties_lose_their_disks() -> Outcome {
    let (mut simulation, amount) = start_with_known_payment()?;
    simulation.restart_with_empty_disks(PAYER)?;
    simulation.restart_with_empty_disks(PAYEE)?;
    wait_for_repeated_amount(&mut simulation, amount)?;
    simulation.finish()
}

/// Has [`PAYER`] pay [`PAYEE`] while that is down, and stop for good before it returns.
fn receive_from_absent_payer(is_disk_lost: bool) -> Outcome {
    let mut simulation = start_without_retention()?;
    simulation.crash_member(PAYEE);
    let amount = simulation.pay_and_wait(PAYER, PAYEE)?;
    simulation.crash_member(PAYER);
    match is_disk_lost {
        true => simulation.restart_with_empty_disks(PAYEE)?,
        false => simulation.start_member(PAYEE)?,
    }
    simulation.run_for(10 * simulation.config.tuning.details_timeout_ms)?;
    let reported_amount = simulation.groups[PAYEE.index()].client.feed.get_received_total(PAYER);
    assert_eq!(reported_amount, amount, "the payment has no event");
    Ok(())
}

#[test]
fn restarted_payee_reports_a_payment_whose_payer_never_returns() -> Outcome {
    receive_from_absent_payer(false)
}

#[test]
fn restored_payee_reports_a_payment_whose_payer_never_returns() -> Outcome {
    receive_from_absent_payer(true)
}

/// Returns a network in which [`PAYEE`] has just started without the details of a payment, and [`PAYER`] is down.
fn start_with_offline_payer() -> Outcome<Simulation> {
    let mut simulation = start_without_retention()?;
    simulation.crash_member(PAYEE);
    simulation.pay_and_wait(PAYER, PAYEE)?;
    simulation.run_for(1_000)?;
    simulation.crash_member(PAYER);
    simulation.start_member(PAYEE)?;
    Ok(simulation)
}

#[test]
fn failover_does_not_restart_the_timeout_for_details() {
    let [is_timely_without_failover, is_timely] = [false, true].map(|has_failover| {
        let mut simulation = start_with_offline_payer().unwrap();
        let interval_ms = simulation.config.tuning.details_timeout_ms * 3 / 4;
        simulation.run_for(interval_ms).unwrap();
        if has_failover {
            simulation.crash_process(simulation.find_leader(PAYEE).unwrap());
        }
        simulation.run_for(interval_ms).unwrap();
        let is_timely = simulation.count_reports("range missing") == 1;
        simulation.wait_for_missing_range().unwrap();
        is_timely
    });
    assert!(is_timely_without_failover);
    assert!(is_timely, "the failover restarted details_timeout_ms");
}

#[test]
fn missing_range_that_returns_as_single_payments_is_credited_once() -> Outcome {
    let mut simulation = start_with_offline_payer()?;
    simulation.wait_for_missing_range()?;
    simulation.start_member(PAYER)?;
    simulation.run_for(5_000)?;
    assert_eq!(simulation.count_reports("payment received"), 0);
    simulation.restart_with_empty_disks(PAYEE)?;
    let amount = simulation.groups[PAYER.index()].client.payments[0].request.amount;
    wait_for_repeated_amount(&mut simulation, amount)?;
    simulation.finish()
}

#[test]
fn payment_that_an_unnoticed_rollback_loses_has_a_restart_event() -> Outcome {
    let mut config = create_config(4, 0);
    config.members[PAYER.index()].node_count = 1;
    let mut simulation = start_network(config)?;
    simulation.set_filter(|from, to, _| ![from, to].contains(&PAYER));
    let (host, mut snapshot) = (simulation.get_hosts(PAYER)[0], DiskImage::default());
    // The first payment makes everything before it durable, and the snapshot lacks the second.
    for _ in 0..2 {
        snapshot = simulation.hosts[host].disk.durable.clone();
        let index = simulation.groups[PAYER.index()].client.add_payment(PAYEE, 5_000);
        simulation.wait_for("acceptance", |simulation| {
            simulation.groups[PAYER.index()].client.payments[index].status.is_some()
        })?;
    }
    assert!(simulation.checker.permit_rollback(PAYER));
    simulation.replace_disk(host, snapshot);
    simulation.finish()?;
    let names = ["accepted payment lost", "rollback reported", "restart reported"];
    assert_eq!(names.map(|name| simulation.count_reports(name)), [1, 0, 1]);
    Ok(())
}

#[test]
fn late_details_have_one_event_each_and_details_in_between_have_none() -> Outcome {
    let mut simulation = start_without_retention()?;
    for is_late in [true, false, true] {
        simulation.set_filter(move |_, _, message| match message {
            PeerMessage::Feed(FeedMessage::Remittances { .. }) => !is_late,
            message => !matches!(message, PeerMessage::Feed(FeedMessage::ReceiptPage(_))),
        });
        simulation.pay_and_wait(PAYER, PAYEE)?;
        simulation.run_for(2 * simulation.config.tuning.details_timeout_ms)?;
    }
    simulation.finish()?;
    let counts =
        ["remittance missing", "details received late"].map(|name| simulation.count_reports(name));
    assert_eq!(counts, [2, 2]);
    Ok(())
}

#[test]
fn late_receipt_that_a_payer_repeats_in_every_page_is_stored_once() -> Outcome {
    const WITHHELD_COUNT: usize = 10;
    let mut simulation = start_without_retention()?;
    let (page_sender, honest_pages) = std::sync::mpsc::channel();
    simulation.set_filter(move |_, _, message| match message {
        PeerMessage::Feed(FeedMessage::Remittances { .. }) => false,
        PeerMessage::Feed(FeedMessage::ReceiptPage(page)) => {
            page_sender.send(page.clone()).is_err()
        }
        _ => true,
    });
    for _ in 0..WITHHELD_COUNT {
        simulation.pay_and_wait(PAYER, PAYEE)?;
    }
    simulation.run_for(3 * simulation.config.tuning.details_timeout_ms)?;
    let mut page = honest_pages.try_iter().last().expect("the payee has asked for the details");
    page.receipts.drain(..WITHHELD_COUNT - 1);

    let (query_sender, queries) = std::sync::mpsc::channel();
    simulation.set_filter(move |_, _, message| match message {
        PeerMessage::Feed(FeedMessage::ReceiptQuery(query)) => query_sender.send(*query).is_err(),
        _ => true,
    });
    for _ in 0..4 * WITHHELD_COUNT {
        page.query = queries.try_iter().last().unwrap_or(page.query);
        page.next_sequence = page.query.from_sequence + 1;
        simulation.send_as_member(
            PAYER,
            &[PAYEE],
            PeerMessage::Feed(FeedMessage::ReceiptPage(page.clone())),
        );
        simulation.run_for(100)?;
    }
    simulation.run_for(5_000)?;
    assert_eq!(simulation.count_reports("details received late"), 1);
    Ok(())
}

#[test]
fn queue_of_a_closing_account_fails_without_a_quorum() -> Outcome {
    let mut simulation = start_network(create_config(4, 0))?;
    simulation.set_filter(|from, _, _| from != PAYER);
    let get_status = |simulation: &Simulation, index: usize| {
        simulation.groups[PAYER.index()].client.payments[index].status
    };
    let first = simulation.groups[PAYER.index()].client.add_payment(PAYEE, 1);
    simulation.wait_for("a batch", |simulation| {
        matches!(get_status(simulation, first), Some(PaymentStatus::Pending { .. }))
    })?;
    let queued = simulation.groups[PAYER.index()].client.add_payment(PAYEE, 5_000);
    simulation.wait_for("acceptance", |simulation| get_status(simulation, queued).is_some())?;
    simulation.submit_as_member(PAYER, Transaction::CloseAccount);
    let refusal = Some(PaymentStatus::Failed(Failure::AccountClosed));
    simulation.wait_for("the refusal", |simulation| get_status(simulation, queued) == refusal)
}
