//! A pair's sole writer shows a queued payment only once other members have a copy.

use kupari_protocol::PeerMessage;
use kupari_protocol::message::FeedMessage;
use kupari_types::AccountId;

use super::{create_config, start_network};
use crate::disk::DiskImage;
use crate::host::HostId;
use crate::report::Outcome;
use crate::simulation::Simulation;

const PAYER: AccountId = AccountId(0);
const PAYEE: AccountId = AccountId(6);
const HOLDERS: [AccountId; 3] = [AccountId(1), AccountId(2), AccountId(3)];
const UNFUNDED_UNIT_COUNT: u64 = 5_000;

fn is_copy_request(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Feed(FeedMessage::StoreReceiptCopies { .. }))
}

/// Returns the sole writer of [`PAYER`], and its stopped sibling.
fn start_sole_writer() -> Outcome<(Simulation, [HostId; 2])> {
    let mut config = create_config(10, 0);
    config.members.iter_mut().for_each(|member| member.node_count = 1);
    config.members[PAYER.index()].node_count = 2;
    config.parameters.closing_window_blocks = 10_000;
    let mut simulation = start_network(config)?;
    let hosts: [HostId; 2] = simulation.get_hosts(PAYER).try_into().unwrap();
    simulation.crash_process(hosts[1]);
    simulation.pay_and_wait(PAYER, PAYEE)?;
    Ok((simulation, hosts))
}

impl Simulation {
    fn is_shown(&self, index: usize) -> bool {
        self.groups[PAYER.index()].client.payments[index].get_rank() > 0
    }

    fn count_unfinished_payments(&self, host: HostId) -> usize {
        let process = self.hosts[host].process.as_ref().unwrap();
        process.node.get_committed_state().list_unfinished_payments().len()
    }
}

#[test]
fn payment_that_the_next_batch_pays_needs_no_copy() -> Outcome {
    let (mut simulation, _) = start_sole_writer()?;
    simulation.set_filter(|_, _, message| {
        assert!(!is_copy_request(message));
        true
    });
    (0..5).try_for_each(|_| simulation.pay_and_wait(PAYER, PAYEE).map(drop))
}

#[test]
fn queued_payment_is_not_shown_without_copies_even_after_a_restart() -> Outcome {
    let (mut simulation, [writer, _]) = start_sole_writer()?;
    simulation.set_filter(|_, to, message| !is_copy_request(message) || to.0 <= 2);
    let index = simulation.groups[PAYER.index()].client.add_payment(PAYEE, UNFUNDED_UNIT_COUNT);
    for _ in 0..2 {
        simulation.run_for(20_000)?;
        assert_eq!(simulation.count_unfinished_payments(writer), 1);
        assert!(!simulation.is_shown(index));
        simulation.crash_process(writer);
        simulation.start_process(writer)?;
    }
    simulation.network.filter = None;
    simulation.wait_for("the acceptance", |simulation| simulation.is_shown(index))?;
    simulation.finish()
}

#[test]
fn queued_payment_returns_after_a_restart_from_a_holder_that_was_silent_at_the_rollback() -> Outcome
{
    let (mut simulation, [writer, sibling]) = start_sole_writer()?;
    let index = simulation.groups[PAYER.index()].client.add_payment(PAYEE, UNFUNDED_UNIT_COUNT);
    simulation.wait_for("the acceptance", |simulation| simulation.is_shown(index))?;
    // The client's retry would hide the loss.
    let payment = simulation.groups[PAYER.index()].client.payments.pop().unwrap();
    simulation.checker.note_rollback(PAYER);
    simulation.replace_disk(writer, DiskImage::default());
    simulation.set_filter(|from, _, message| {
        !HOLDERS.contains(&from)
            || !matches!(message, PeerMessage::Feed(FeedMessage::ReceiptCopyPages(_)))
    });
    simulation.start_member(PAYER)?;
    simulation.run_for(90_000)?;
    assert_eq!(simulation.count_unfinished_payments(sibling), 0);

    simulation.crash_member(PAYER);
    simulation.network.filter = None;
    HOLDERS[..2].iter().for_each(|&holder| simulation.crash_member(holder));
    simulation.start_member(PAYER)?;
    simulation
        .wait_for("the requeue", |simulation| simulation.count_unfinished_payments(sibling) == 1)?;
    simulation.groups[PAYER.index()].client.payments.push(payment);
    simulation.finish()
}
