//! A pair's sole writer shows a queued payment only once other members have a copy.

use kupari_protocol::PeerMessage;
use kupari_protocol::message::FeedMessage;
use kupari_types::AccountId;

use super::{create_config, start_network};
use crate::client::{AMOUNT_UNIT, TrackedPayment};
use crate::disk::DiskImage;
use crate::host::HostId;
use crate::report::Outcome;
use crate::simulation::Simulation;

pub(super) const PAYER: AccountId = AccountId(0);
const PAYEE: AccountId = AccountId(6);
pub(super) const HOLDERS: [AccountId; 4] = [AccountId(1), AccountId(2), AccountId(3), AccountId(4)];
const UNFUNDED_UNIT_COUNT: u64 = 5_000;

fn is_copy_request(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Feed(FeedMessage::StoreReceiptCopies { .. }))
}

pub(super) fn is_copy_page(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Feed(FeedMessage::ReceiptCopyPages(_)))
}

/// Returns the sole writer of [`PAYER`], and its stopped sibling.
pub(super) fn start_sole_writer() -> Outcome<(Simulation, [HostId; 2])> {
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

    pub(super) fn queue_unfunded_payment(&mut self) -> Outcome {
        let index = self.groups[PAYER.index()].client.add_payment(PAYEE, UNFUNDED_UNIT_COUNT);
        self.wait_for("the acceptance", |simulation| simulation.is_shown(index))
    }

    /// Also removes the latest payment from the client, whose retry would hide its loss.
    pub(super) fn wipe_sole_writer(&mut self, writer: HostId) -> TrackedPayment {
        self.checker.note_rollback(PAYER);
        self.replace_disk(writer, DiskImage::default());
        self.groups[PAYER.index()].client.payments.pop().unwrap()
    }

    /// Ignores the client's repeat of a forgotten payment, which is queued until its id is back.
    pub(super) fn wait_for_requeue(&mut self, host: HostId) -> Outcome {
        self.wait_for("the requeue", |simulation| {
            let process = simulation.hosts[host].process.as_ref().unwrap();
            let payments = process.node.get_committed_state().list_unfinished_payments();
            payments.iter().any(|it| it.amount >= UNFUNDED_UNIT_COUNT * AMOUNT_UNIT)
        })
    }

    pub(super) fn count_unfinished_payments(&self, host: HostId) -> usize {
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
    simulation.set_filter(|_, to, message| !is_copy_request(message) || to.0 <= 3);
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
    simulation.queue_unfunded_payment()?;
    let payment = simulation.wipe_sole_writer(writer);
    simulation.set_filter(|from, _, message| !HOLDERS.contains(&from) || !is_copy_page(message));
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

#[test]
fn new_id_waits_exactly_while_all_holders_may_be_silent() -> Outcome {
    for silent_count in [3, 4] {
        let (mut simulation, [writer, sibling]) = start_sole_writer()?;
        simulation.queue_unfunded_payment()?;
        simulation.wipe_sole_writer(writer);
        simulation.set_filter(move |from, _, message| {
            !HOLDERS[..silent_count].contains(&from) || !is_copy_page(message)
        });
        simulation.start_member(PAYER)?;
        simulation.run_for(20_000)?;
        let index = simulation.groups[PAYER.index()].client.add_payment(PAYEE, 1);
        simulation.run_for(20_000)?;
        assert_eq!(simulation.is_shown(index), silent_count == 3);
        assert_eq!(simulation.count_unfinished_payments(sibling), usize::from(silent_count == 3));
        simulation.network.filter = None;
        simulation.wait_for("the acceptance", |simulation| simulation.is_shown(index))?;
    }
    Ok(())
}

#[test]
fn queued_payment_survives_if_its_holders_lose_their_disks_in_turn() -> Outcome {
    let (mut simulation, [writer, sibling]) = start_sole_writer()?;
    simulation.queue_unfunded_payment()?;
    for holder in HOLDERS {
        simulation.restore_member(holder, DiskImage::default())?;
        simulation.run_for(70_000)?;
    }
    simulation.wipe_sole_writer(writer);
    simulation.start_member(PAYER)?;
    simulation.wait_for_requeue(sibling)
}
