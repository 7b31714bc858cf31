//! Honest members whose nodes return with old or empty disks.

use std::sync::Arc;

use kupari_protocol::PeerMessage;
use kupari_protocol::api::{Failure, PaymentStatus};
use kupari_protocol::message::AggregationMessage;
use kupari_types::ledger::{FraudProof, Transaction};
use kupari_types::{AccountId, Batch};

use super::{BYZANTINE, create_config, start_network};
use crate::disk::DiskImage;
use crate::host::HostId;
use crate::report::Outcome;
use crate::simulation::Simulation;

const PAYER: AccountId = AccountId(1);
const PAYEE: AccountId = AccountId(2);

impl Simulation {
    /// Lets the batches of [`PAYER`] reach only the Byzantine member.
    pub(super) fn divert_batches(&mut self) {
        self.set_filter(|from, to, message| {
            let has_batch = matches!(
                message,
                PeerMessage::Aggregation(AggregationMessage::Submit(_))
                    | PeerMessage::Aggregation(AggregationMessage::Bundle(_))
            );
            from != PAYER || to == BYZANTINE || !has_batch
        });
    }

    /// Has [`PAYER`] sign a payment header that only the Byzantine member sees, then restores `backup`.
    /// The header's index must go to a skip, so that the Byzantine member has no evidence.
    fn hide_header_and_restore(&mut self, host: HostId, backup: DiskImage) -> Outcome {
        self.divert_batches();
        self.groups[PAYER.index()].client.add_payment(PAYEE, 1);
        let index = self.get_certified_index(PAYER) + 1;
        let find_hidden = |simulation: &Self| -> Option<Arc<Batch>> {
            let mut seen = simulation.adversary.observations.batches.iter();
            seen.find(|batch| (batch.header().payer, batch.header().index) == (PAYER, index))
                .cloned()
        };
        self.wait_for("the hidden header", |simulation| find_hidden(simulation).is_some())?;
        let hidden = find_hidden(self).unwrap();
        assert!(!hidden.header().is_skip());

        assert!(self.checker.permit_rollback(PAYER));
        self.replace_disk(host, backup);
        self.run_for(100)?;
        self.network.filter = None;
        self.start_process(host)?;
        self.pay_and_wait(PAYER, AccountId(3))?;
        assert!(!self.checker.chains.is_certified(hidden.header()));
        for batch in self.adversary.observations.batches.clone() {
            let headers = Box::new([hidden.signed().clone(), batch.signed().clone()]);
            self.submit_as_member(
                BYZANTINE,
                Transaction::SubmitFraudProof(FraudProof::DoubleSpend(headers)),
            );
            self.run_for(100)?;
        }
        self.finish()
    }
}

#[test]
fn sole_writer_restored_after_signing_a_hidden_header_is_not_slashed() -> Outcome {
    let mut config = create_config(7, 1);
    config.members[PAYER.index()].node_count = 2;
    let mut simulation = start_network(config)?;
    let [sole_writer, sibling] = simulation.get_hosts(PAYER)[..] else { unreachable!() };
    simulation.crash_process(sibling);
    simulation.pay_and_wait(PAYER, PAYEE)?;
    let backup = simulation.hosts[sole_writer].disk.durable.clone();
    simulation.hide_header_and_restore(sole_writer, backup)
}

#[test]
fn backup_with_a_pending_skip_gets_nobody_slashed() -> Outcome {
    let mut config = create_config(7, 1);
    config.members[PAYER.index()].node_count = 1;
    let mut simulation = start_network(config)?;
    let host = simulation.get_hosts(PAYER)[0];
    simulation.divert_batches();
    simulation.crash_process(host);
    simulation.start_process(host)?;
    simulation.wait_for("a pending skip", |simulation| {
        simulation.hosts[host].disk.iter_headers(PAYER, 2).any(|header| header.is_skip())
    })?;
    let backup = simulation.hosts[host].disk.durable.clone();
    assert_eq!(simulation.get_certified_index(PAYER), 1);
    simulation.network.filter = None;
    simulation.wait_for("the skip", |simulation| simulation.get_certified_index(PAYER) >= 2)?;
    simulation.run_for(3_000)?;
    simulation.hide_header_and_restore(host, backup)
}

#[test]
fn forgotten_header_with_too_many_locks_for_a_skip_is_finished() -> Outcome {
    let mut simulation = start_network(create_config(7, 0))?;
    // Three locks leave fewer than the quorum of five for any other header.
    let holders = [2, 3, 4].map(AccountId);
    simulation
        .set_filter(|from, to, _| [from, to].iter().all(|member| (1..=4).contains(&member.0)));
    simulation.groups[PAYER.index()].client.add_payment(PAYEE, 1);
    simulation.wait_for("three locks", |simulation| {
        holders.iter().all(|&holder| simulation.get_lock(holder, PAYER).is_some())
    })?;
    let locked = simulation.get_lock(PAYEE, PAYER).unwrap();
    assert!(simulation.checker.permit_rollback(PAYER));
    for host in simulation.get_hosts(PAYER) {
        simulation.replace_disk(host, DiskImage::default());
    }
    simulation.finish()?;
    assert!(simulation.checker.chains.is_certified(locked.header()));
    assert!(
        simulation.groups[PAYER.index()]
            .client
            .payments
            .iter()
            .all(|payment| payment.is_finished())
    );
    Ok(())
}

#[test]
fn closed_account_whose_pending_batch_lost_its_funds_finishes_recovery() -> Outcome {
    let (member, mut config) = (PAYER, create_config(4, 0));
    config.parameters.closing_window_blocks = 40;
    let mut simulation = start_network(config)?;
    simulation.set_filter(move |from, _, _| from != member);
    let index = simulation.groups[member.index()].client.add_payment(PAYEE, 1);
    let get_status = |simulation: &Simulation, index: usize| {
        simulation.groups[member.index()].client.payments[index].status
    };
    simulation.wait_for("the batch", |simulation| {
        matches!(get_status(simulation, index), Some(PaymentStatus::Pending { .. }))
    })?;
    simulation.crash_member(member);
    simulation.submit_as_member(member, Transaction::CloseAccount);
    simulation.wait_for("the release", |simulation| {
        simulation.ledger.view().get_account(member).released > 0
    })?;

    simulation.network.filter = None;
    simulation.start_member(member)?;
    let later = simulation.groups[member.index()].client.add_payment(PAYEE, 1);
    let refusal = Some(PaymentStatus::Failed(Failure::AccountClosed));
    simulation.wait_for("the refusal", |simulation| get_status(simulation, later) == refusal)?;
    simulation.finish()
}

#[test]
fn retry_of_a_payment_in_a_forgotten_batch_that_closing_executes_is_not_refused() -> Outcome {
    let mut config = create_config(7, 0);
    config.parameters.closing_window_blocks = 40;
    let mut simulation = start_network(config)?;
    simulation
        .set_filter(|from, to, _| [from, to].iter().all(|member| [PAYER, PAYEE].contains(member)));
    let index = simulation.groups[PAYER.index()].client.add_payment(PAYEE, 1);
    simulation.wait_for("the lock", |simulation| simulation.get_lock(PAYEE, PAYER).is_some())?;
    let locked = simulation.get_lock(PAYEE, PAYER).unwrap();
    assert!(simulation.checker.permit_rollback(PAYER));
    for host in simulation.get_hosts(PAYER) {
        simulation.replace_disk(host, DiskImage::default());
    }
    simulation.submit_as_member(PAYER, Transaction::CloseAccount);
    simulation.wait_for("the release", |simulation| {
        simulation.ledger.view().get_account(PAYER).released > 0
    })?;

    simulation.network.filter = None;
    simulation.start_member(PAYER)?;
    let later = simulation.groups[PAYER.index()].client.add_payment(PAYEE, 1);
    let get_status = |simulation: &Simulation, index: usize| {
        simulation.groups[PAYER.index()].client.payments[index].status
    };
    let is_refusal = |status| matches!(status, Some(PaymentStatus::Failed(_)));
    simulation.wait_for("the refusal", |simulation| is_refusal(get_status(simulation, later)))?;
    simulation.run_for(10_000)?;
    assert!(!is_refusal(get_status(&simulation, index)));
    simulation.finish()?;
    assert!(simulation.checker.chains.is_certified(locked.header()));
    Ok(())
}

#[test]
fn member_whose_skip_is_never_certified_still_reads_its_feed() -> Outcome {
    let mut simulation = start_network(create_config(7, 1))?;
    simulation.divert_batches();
    simulation.crash_member(PAYER);
    simulation.start_member(PAYER)?;
    let amount = simulation.pay_and_wait(PAYEE, PAYER)?;
    simulation.wait_for("the event", |simulation| {
        simulation.groups[PAYER.index()].client.feed.get_received_total(PAYEE) == amount
    })?;
    assert_eq!(simulation.get_certified_index(PAYER), 1);
    Ok(())
}

#[test]
fn restore_is_reported_after_a_crash_in_the_first_term() -> Outcome {
    let mut config = create_config(4, 0);
    config.members[PAYER.index()].node_count = 1;
    let mut simulation = start_network(config)?;
    let host = simulation.get_hosts(PAYER)[0];
    simulation.groups[PAYER.index()].client.add_payment(PAYEE, 5_000);
    simulation.run_for(5_000)?;
    let backup = simulation.hosts[host].disk.durable.clone();
    let entry_count = backup.log.entries.len();

    // The chain stays where the backup has it, so only the log can reveal the restore.
    simulation.set_filter(|from, _, _| from != PAYER);
    assert!(simulation.checker.permit_rollback(PAYER));
    simulation.replace_disk(host, backup);
    simulation.start_process(host)?;
    simulation.hosts[host].process.as_mut().unwrap().node.note_restored_log();
    simulation.wait_for("the term", |simulation| {
        simulation.hosts[host].disk.durable.log.entries.len() > entry_count
    })?;
    let mut torn = simulation.hosts[host].disk.durable.clone();
    torn.log.entries.truncate(entry_count + 1);
    simulation.replace_disk(host, torn);
    simulation.network.filter = None;
    simulation.start_process(host)?;
    simulation.wait_for("the event", |simulation| {
        simulation.report.counts.contains_key("rollback reported")
    })
}

#[test]
fn old_disk_and_lagging_node_do_not_erase_a_committed_write() -> Outcome {
    let mut simulation = start_network(create_config(4, 0))?;
    let leader = simulation.find_leader(PAYER).unwrap();
    let mut followers = simulation.get_hosts(PAYER);
    followers.retain(|&host| host != leader);
    let [restored, lagging] = followers[..] else { unreachable!() };
    let backup = simulation.hosts[restored].disk.durable.clone();
    simulation.crash_process(lagging);
    // The payment stays queued, so only the member's own disks know it.
    let index = simulation.groups[PAYER.index()].client.add_payment(PAYEE, 5_000);
    simulation.wait_for("acceptance", |simulation| {
        simulation.groups[PAYER.index()].client.payments[index].status.is_some()
    })?;
    simulation.pay_and_wait(PAYER, PAYEE)?;
    simulation.crash_process(leader);
    simulation.replace_disk(restored, backup);
    simulation.start_process(restored)?;
    simulation.start_process(lagging)?;
    simulation.run_for(20_000)?;
    assert_eq!(simulation.find_leader(PAYER), None);
    simulation.finish()
}

/// Has the leader of the `node_count` nodes of [`PAYER`] pay, reverts it to its state before that, and has it pay another payee.
fn revert_to_snapshot(node_count: u8, includes_memory: bool) -> Outcome {
    let mut config = create_config(7, 0);
    config.members[PAYER.index()].node_count = node_count;
    // The simulation is deterministic, so the second run is a copy of the first.
    let (mut simulation, mut snapshot) = (start_network(config.clone())?, start_network(config)?);
    let host = simulation.find_leader(PAYER).unwrap();
    simulation.pay_and_wait(PAYER, PAYEE)?;
    assert!(node_count > 1 || simulation.checker.permit_rollback(PAYER));
    if includes_memory {
        std::mem::swap(&mut simulation.hosts[host], &mut snapshot.hosts[host]);
        // Its connections are broken, and it opens new ones.
        simulation.hosts[host].process.as_mut().unwrap().links = Default::default();
        simulation.schedule_link_refresh();
        simulation.set_paused(host, false);
    } else {
        simulation.replace_disk(host, snapshot.hosts[host].disk.durable.clone());
        simulation.start_process(host)?;
    }
    let index = simulation.groups[PAYER.index()].client.add_payment(AccountId(3), 1);
    simulation.submit_payments(PAYER.index(), &[index]);
    simulation.run_for(10_000)?;
    if node_count > 1 { simulation.finish() } else { Ok(()) }
}

#[test]
fn leader_of_a_pair_or_trio_reverted_to_a_memory_snapshot_signs_no_conflicting_header() -> Outcome {
    [2, 3].into_iter().try_for_each(|node_count| revert_to_snapshot(node_count, true))
}

#[test]
fn node_reverted_to_a_disk_snapshot_signs_no_conflicting_header() -> Outcome {
    revert_to_snapshot(1, false)
}

/// Outside the fault model: the snapshot includes the open session, and no sibling has a later entry.
#[test]
#[should_panic(expected = "ConflictingSignatures")]
fn node_reverted_to_a_memory_snapshot_signs_no_conflicting_header() {
    revert_to_snapshot(1, true).unwrap();
}
