//! The copies of a member's failed ids, while the committee changes without that member.

use kupari_protocol::PeerMessage;
use kupari_protocol::api::{Failure, PaymentStatus};
use kupari_protocol::message::PaymentsMessage;
use kupari_types::AccountId;
use kupari_types::ledger::OwnerAction;

use super::{PAYEE, PAYER};
use crate::disk::DiskImage;
use crate::report::Outcome;
use crate::scenarios::{create_config, start_network};

#[test]
fn cancellation_survives_the_departure_of_every_member_that_stored_it() -> Outcome {
    let mut config = create_config(4, 0);
    config.members.iter_mut().for_each(|member| member.node_count = 1);
    config.parameters.closing_window_blocks = 10_000;
    let mut simulation = start_network(config)?;
    let (holders, group) = ([0, 3].map(AccountId), PAYER.index());
    simulation.set_filter(|from, to, message| {
        (from, to) != (PAYER, PAYEE)
            || !matches!(message, PeerMessage::Payments(PaymentsMessage::SignedFailedIds { .. }))
    });
    let index = simulation.groups[group].client.add_payment(PAYEE, 1_000_000);
    simulation.submit_payments(group, &[index]);
    simulation.run_for(1_000)?;
    simulation.cancel_payment(group, index);
    simulation.wait_for("the cancellation", |simulation| {
        simulation.groups[group].client.payments[index].status
            == Some(PaymentStatus::Failed(Failure::Cancelled))
    })?;
    simulation.crash_member(PAYER);
    for name in ["first", "second"] {
        let member = simulation.admit_member(name)?;
        simulation.wait_for_committee(member)?;
    }
    for holder in holders {
        simulation.submit_as_owner(holder, OwnerAction::Leave)?;
        simulation.repeat_until("a departure", |it| !it.membership.committee.contains(holder))?;
        simulation.crash_member(holder);
    }
    simulation.restore_member(PAYER, DiskImage::default())?;
    simulation.pay_and_wait(PAYER, PAYEE)?;
    let process = simulation.hosts[simulation.get_hosts(PAYER)[0]].process.as_ref().unwrap();
    assert!(process.node.get_committed_state().get_failure_count() >= 1);
    simulation.network.filter = None;
    simulation.finish()
}
