//! What a member's clients see across failover, catch-up and restore.

use kupari_protocol::PeerMessage;
use kupari_protocol::api::{EventBody, FundsPolicy, PaymentOptions};
use kupari_protocol::message::{Direction, FeedMessage, ReceiptPage, ReceiptQuery};
use kupari_types::{AccountId, Head, Receipt};

use super::{BYZANTINE, create_config, start_network};
use crate::report::Outcome;

const MEMBER: AccountId = AccountId(1);

/// The leader dies at each step of a payment. Its successor cannot commit for a while, and the
/// client retries all that time.
#[test]
fn retry_during_failover_finishes_once() -> Outcome {
    let (funded_units, unfunded_units) = (1, 5_000);
    // One of the two payers may be the aggregator, whose round then ends with its leader.
    for (payer, unit_count) in [(1, funded_units), (2, funded_units), (1, unfunded_units)] {
        let payer = AccountId(payer);
        for crash_delay_ms in 1..40 {
            let mut simulation = start_network(create_config(4, 0))?;
            let client = &mut simulation.groups[payer.index()].client;
            let index = client.add_payment(AccountId(3), unit_count);
            let on_insufficient_funds = FundsPolicy::Refuse;
            client.payments[index].request.options =
                PaymentOptions { on_insufficient_funds, ..PaymentOptions::default() }.into();
            simulation.submit_payments(payer.index(), &[index]);
            simulation.run_for(crash_delay_ms)?;
            simulation.crash_process(simulation.find_leader(payer).unwrap());
            for host in simulation.get_hosts(payer) {
                simulation.hosts[host].disk_stalled_until_ms = simulation.queue.now_ms() + 4_000;
            }
            simulation.run_for(6_000)?;
            simulation.finish()?;
        }
    }
    Ok(())
}

#[test]
fn receipt_that_the_payer_leaves_out_is_within_the_missing_range() -> Outcome {
    let mut config = create_config(4, 1);
    config.tuning.recent_bytes = 0;
    let mut simulation = start_network(config)?;
    simulation.certify_publicly(&[])?;
    simulation.crash_member(MEMBER);
    let endorsers = [AccountId(2), AccountId(3)];
    let mut receipts = Vec::new();
    for amount in [5, 7] {
        let bundle = simulation.propose_next_batch(&[(MEMBER, amount)], &endorsers)?;
        simulation.reveal_certificate(&bundle, &endorsers)?;
        let (certified, batch) = (simulation.get_certified_header(&bundle), &bundle.batches[0]);
        let head = Head { certified, signature: batch.signed().signature };
        receipts.push(Receipt::new(head, batch, MEMBER).unwrap());
    }
    simulation.start_member(MEMBER)?;
    simulation.run_for(5_000)?;
    let query = ReceiptQuery { direction: Direction::Incoming, from_sequence: 0 };
    let page = ReceiptPage { gap: None, query, receipts: receipts.split_off(1), next_sequence: 3 };
    simulation.send_as_member(
        BYZANTINE,
        &[MEMBER],
        PeerMessage::Feed(FeedMessage::ReceiptPage(page)),
    );
    simulation.run_for(5_000)?;
    // The second receipt shows that the first is missing, so it waits for the range of the first.
    assert_eq!(simulation.groups[MEMBER.index()].client.feed.get_received_total(BYZANTINE), 0);
    simulation.finish()?;
    let events = simulation.groups[MEMBER.index()].client.feed.events();
    let ranges = events.iter().filter_map(|event| match event.body {
        EventBody::Missing(range) => {
            Some((range.first_sequence, range.last_sequence, range.amount))
        }
        _ => None,
    });
    assert_eq!(Vec::from_iter(ranges), [(1, 1, 5), (2, 2, 7)]);
    Ok(())
}

#[test]
fn cursor_inside_an_entry_that_a_restore_replaced_is_rejected() -> Outcome {
    let mut config = create_config(4, 0);
    config.members[MEMBER.index()].node_count = 1;
    let mut simulation = start_network(config)?;
    let host = simulation.get_hosts(MEMBER)[0];
    let backup = simulation.hosts[host].disk.durable.clone();
    let [first_payer, second_payer] = [AccountId(3), AccountId(2)];
    simulation.pay_and_wait(first_payer, MEMBER)?;
    simulation.run_for(2_000)?;
    simulation.crash_process(host);
    simulation.pay_and_wait(second_payer, MEMBER)?;
    // Without the first payer's receipts, the restored history starts with the second payment.
    simulation.crash_member(first_payer);
    assert!(simulation.checker.permit_rollback(MEMBER));
    simulation.replace_disk(host, backup);
    simulation.start_process(host)?;
    simulation.run_for(10_000)?;
    simulation.finish()?;
    assert_eq!(simulation.report.counts["feed restarted after a rollback"], 1);
    Ok(())
}

/// The batch that follows the last full page has waited for longer than the details timeout.
#[test]
fn slow_catch_up_keeps_the_reference_of_a_batch_that_waits_behind_it() -> Outcome {
    const PAYER: AccountId = AccountId(2);
    const TWO_PAGES: usize = 32;
    let mut config = create_config(4, 0);
    config.tuning.recent_bytes = 0;
    let page_delay_ms = config.tuning.details_timeout_ms * 2 / 3;
    let mut simulation = start_network(config)?;
    simulation.crash_member(MEMBER);
    for _ in 0..TWO_PAGES {
        simulation.pay_and_wait(PAYER, MEMBER)?;
    }
    simulation.set_filter(|_, _, message| {
        !matches!(
            message,
            PeerMessage::Feed(FeedMessage::Remittances { .. })
                | PeerMessage::Feed(FeedMessage::ReceiptPage(_))
        )
    });
    simulation.start_member(MEMBER)?;
    simulation.run_for(5_000)?;
    simulation.pay_and_wait(PAYER, MEMBER)?;
    simulation.run_for(page_delay_ms)?;
    simulation.set_filter(|_, _, message| {
        !matches!(message, PeerMessage::Feed(FeedMessage::ReceiptPage(page)) if page.query.from_sequence > 0)
    });
    simulation.run_for(page_delay_ms)?;
    simulation.set_filter(|_, _, _| true);
    simulation.run_for(5_000)?;
    assert!(simulation.groups[MEMBER.index()].client.feed.has_all_details());
    simulation.finish()
}

/// A certificate can overtake its batch's log entry while the leader is stalled between two steps.
#[test]
fn id_that_is_repeated_every_millisecond_at_a_stalling_leader_is_paid_once() -> Outcome {
    let mut config = create_config(4, 0);
    config.stall_probability = 0.001;
    let mut simulation = start_network(config)?;
    // A payer that is also the aggregator cannot get a certificate while it is stalled.
    for payer in [1, 2].repeat(40) {
        let index = simulation.groups[payer].client.add_payment(AccountId(3), 1);
        for _ in 0..150 {
            simulation.submit_payments(payer, &[index]);
            simulation.run_for(1)?;
        }
    }
    simulation.finish()
}
