//! Certificates that only the ledger has seen, releases that a member has missed, checkpoints that
//! never arrive, and a ledger that has lost both copies.

use std::sync::Arc;

use kupari_contract::{Contract, HeadPool, MemoryLedger};
use kupari_protocol::PeerMessage;
use kupari_protocol::message::{AggregationMessage, Bundle};
use kupari_protocol::watcher::SettlementStall;
use kupari_types::ledger::{AccountStatus, BlockId, DAY_MS, Transaction};
use kupari_types::{AccountId, Batch, Cut};

use super::{BYZANTINE, DEPOSIT, create_config, start_network};
use crate::crypto::get_ledger_keys;
use crate::report::Outcome;
use crate::simulation::Simulation;

const AMOUNT: u64 = 700;

fn list_members(indexes: impl IntoIterator<Item = u32>) -> Vec<AccountId> {
    indexes.into_iter().map(AccountId).collect()
}

fn create_next_batch(
    simulation: &mut Simulation,
    payer: AccountId,
    payments: &[(AccountId, u64)],
) -> Arc<Batch> {
    simulation.create_batch(&simulation.checker.chains.cut().clone(), payer, payments)
}

/// Starts a network of single nodes, in which the Byzantine members have opened their chains too.
fn start_with_open_chains(member_count: usize, byzantine_count: u32) -> Outcome<Simulation> {
    let mut config = create_config(member_count, byzantine_count as usize);
    config.members.iter_mut().for_each(|member| member.node_count = 1);
    let mut simulation = start_network(config)?;
    let honest_members: Vec<_> = simulation.iter_honest_members().collect();
    for payer in list_members(0..byzantine_count) {
        let skip = create_next_batch(&mut simulation, payer, &[]);
        let bundle = simulation.propose_bundle(payer, vec![skip], &honest_members);
        simulation.run_for(300)?;
        simulation.reveal_certificate(&bundle, &honest_members)?;
    }
    Ok(simulation)
}

/// Has only `endorsers` endorse a payment, so that the honest members cannot certify it alone.
fn pay_in_secret(
    simulation: &mut Simulation,
    payer: AccountId,
    payment: (AccountId, u64),
    endorsers: &[AccountId],
) -> Outcome<Arc<Bundle>> {
    let batch = create_next_batch(simulation, payer, &[payment]);
    let bundle = simulation.split_locks(batch, endorsers);
    simulation.run_for(300)?;
    Ok(bundle)
}

fn close_account(simulation: &mut Simulation, member: AccountId) -> Outcome {
    simulation.submit_as_member(member, Transaction::CloseAccount);
    simulation.wait_for("the end of the closing window", |simulation| {
        simulation.ledger.view().get_account(member).status == AccountStatus::Closed
    })?;
    simulation.run_for(20_000)
}

#[test]
fn certificate_that_only_the_ledger_has_reaches_the_payee() -> Outcome {
    let (mut simulation, payee) = (start_with_open_chains(4, 1)?, AccountId(1));
    let bundle = pay_in_secret(&mut simulation, BYZANTINE, (payee, 1), &list_members([1, 2]))?;
    simulation.show_certificate_to_ledger(&bundle);
    simulation.wait_for_settled_balance(payee, DEPOSIT + 1)?;
    simulation.wait_for("the event", |simulation| {
        simulation.groups[payee.index()].client.feed.get_received_total(BYZANTINE) == 1
    })?;
    assert!(!simulation.ledger.view().get_account(BYZANTINE).is_slashed);
    Ok(())
}

#[test]
fn restarted_member_pays_after_a_closed_account_had_ledger_only_inflow() -> Outcome {
    let (closing_member, payee, offline_member) = (AccountId(1), AccountId(2), AccountId(6));
    let (mut simulation, endorsers) = (start_with_open_chains(7, 1)?, list_members(1..=4));
    let bundle = pay_in_secret(&mut simulation, BYZANTINE, (closing_member, 1), &endorsers)?;
    simulation.show_certificate_to_ledger(&bundle);
    simulation.crash_member(offline_member);
    simulation.pay_and_wait(closing_member, payee)?;
    close_account(&mut simulation, closing_member)?;
    simulation.start_member(offline_member)?;
    simulation.pay_and_wait(offline_member, payee)?;
    simulation.finish()
}

#[test]
fn saved_payment_settles_after_its_closed_payer_had_ledger_only_inflow() -> Outcome {
    let (closing_payer, payee) = (AccountId(1), AccountId(2));
    let (mut simulation, endorsers) = (start_with_open_chains(7, 2)?, list_members(2..=4));
    let payment = pay_in_secret(&mut simulation, closing_payer, (payee, AMOUNT), &endorsers)?;
    let inflow = pay_in_secret(&mut simulation, BYZANTINE, (closing_payer, 1), &endorsers)?;
    simulation.show_certificate_to_ledger(&inflow);
    close_account(&mut simulation, closing_payer)?;
    simulation.reveal_certificate(&payment, &list_members(2..=6))?;
    assert!(simulation.ledger.view().accounts.iter().all(|account| !account.is_slashed));
    simulation.wait_for_settled_balance(payee, DEPOSIT + AMOUNT)
}

/// The survivor lacks the blocks that close the account, and then sees a hidden certificate.
#[test]
fn member_with_an_old_ledger_view_keeps_a_cut_that_settles() -> Outcome {
    let (closed_payer, payee, survivor) = (AccountId(1), AccountId(2), AccountId(6));
    let mut simulation = start_with_open_chains(7, 2)?;
    let host = simulation.get_hosts(survivor)[0];
    simulation.ledger.disconnected_hosts.insert(host);
    simulation.set_filter(move |from, to, _| from == BYZANTINE || ![from, to].contains(&survivor));
    let [batch, fork] = [AMOUNT, 1]
        .map(|amount| create_next_batch(&mut simulation, closed_payer, &[(payee, amount)]));
    simulation.propose_bundle(BYZANTINE, vec![batch.clone()], &list_members(2..=4));
    simulation.propose_bundle(BYZANTINE, vec![fork], &[AccountId(5)]);
    simulation.run_for(300)?;
    close_account(&mut simulation, closed_payer)?;
    assert_eq!(
        simulation.ledger.view().get_account(closed_payer).released,
        (DEPOSIT - AMOUNT).into()
    );
    let bundle = simulation.propose_bundle(BYZANTINE, vec![batch], &[survivor]);
    simulation.run_for(300)?;
    let certificate = simulation.create_certificate(&bundle).expect("a quorum has endorsed");
    let message =
        PeerMessage::Aggregation(AggregationMessage::Certificate { certificate, time_ms: 0 });
    simulation.send_as_member(BYZANTINE, &[survivor], message);
    simulation.run_for(500)?;
    simulation.check_lone_settlement(host)
}

/// No honest member reaches the ledger for a whole closing window, so the reserve of a fork omits a
/// certified payment. Only inflow that the ledger and the survivor lack still funds it.
#[test]
fn certificate_for_released_funds_does_not_invalidate_a_checkpoint() -> Outcome {
    let (closed_payer, payee, survivor) = (AccountId(1), AccountId(2), AccountId(6));
    let (mut simulation, endorsers) = (start_with_open_chains(7, 2)?, list_members(2..=4));
    // The ledger must have the opening skip, to take the headers after it as candidates.
    let amount = simulation.pay_and_wait(payee, survivor)?;
    simulation.wait_for_settled_balance(survivor, DEPOSIT + amount)?;
    simulation.ledger.disconnected_hosts.extend(0..simulation.hosts.len());
    simulation.set_filter(|from, to, _| [from, to].contains(&BYZANTINE));
    let [batch, forks @ ..] = [AMOUNT, 1, 2]
        .map(|amount| create_next_batch(&mut simulation, closed_payer, &[(payee, amount)]));
    simulation.propose_next_batch(&[(closed_payer, AMOUNT)], &endorsers)?;
    simulation.propose_bundle(BYZANTINE, vec![batch.clone()], &endorsers);
    simulation.submit_as_member(closed_payer, Transaction::CloseAccount);
    for fork in forks {
        simulation.run_for(2_000)?;
        simulation.submit_locks(BYZANTINE, vec![fork]);
    }
    simulation.wait_for("the release", |simulation| {
        simulation.ledger.view().get_account(closed_payer).released == u128::from(DEPOSIT - 2)
    })?;
    let bundle = simulation.propose_bundle(BYZANTINE, vec![batch], &[survivor]);
    simulation.run_for(300)?;
    let certificate = simulation.create_certificate(&bundle).expect("a quorum has endorsed");
    let message =
        PeerMessage::Aggregation(AggregationMessage::Certificate { certificate, time_ms: 0 });
    simulation.send_as_member(BYZANTINE, &[survivor], message);
    simulation.run_for(2_000)?;
    simulation.check_lone_settlement(simulation.get_hosts(survivor)[0])
}

#[test]
fn settlement_that_stops_without_any_error_is_reported() -> Outcome {
    let (mut simulation, payee) = (start_with_open_chains(4, 0)?, AccountId(1));
    let host = simulation.get_hosts(payee)[0];
    let get_stall = |simulation: &Simulation| {
        simulation.hosts[host].process.as_ref()?.node.get_status().settlement_stall
    };
    simulation.pay_and_wait(AccountId(0), payee)?;
    assert_eq!(get_stall(&simulation), None);
    // Blocks still arrive, but every transaction is lost.
    simulation.network.config.loss_probability = 1.0;
    simulation.wait_for("an overdue checkpoint", |simulation| {
        matches!(get_stall(simulation), Some(SettlementStall::Overdue(_)))
    })?;
    simulation.network.config.loss_probability = 0.0;
    simulation.wait_for("the checkpoint", |simulation| get_stall(simulation).is_none())?;
    simulation.ledger.is_down = true;
    simulation.wait_for("an overdue block", |simulation| {
        matches!(get_stall(simulation), Some(SettlementStall::NoNewBlock(_)))
    })
}

#[test]
fn member_that_restarts_in_a_ledger_outage_pays_until_half_the_closing_window() -> Outcome {
    let (mut simulation, payer) = (start_with_open_chains(4, 0)?, AccountId(0));
    let parameters = simulation.config.parameters;
    // To the members, every later block seems to come from the future.
    simulation.ledger.clock_offset_ms = 8 * DAY_MS as i64;
    simulation.run_for(2 * parameters.block_interval_ms)?;
    simulation.ledger.is_down = true;
    simulation.crash_member(payer);
    simulation.start_member(payer)?;
    simulation.pay_and_wait(payer, AccountId(1))?;
    simulation.crash_member(payer);
    simulation.run_for(parameters.closing_window_blocks * parameters.block_interval_ms / 2)?;
    simulation.start_member(payer)?;
    let outflow = simulation.checker.chains.cut().get_outflow(payer);
    assert!(simulation.pay_and_wait(payer, AccountId(1)).is_err());
    assert_eq!(simulation.checker.chains.cut().get_outflow(payer), outflow);
    simulation.ledger.is_down = false;
    simulation.pay_and_wait(payer, AccountId(1)).map(drop)
}

/// Pauses every honest node until [`BYZANTINE`] has its deposit released, and then has it spend that.
fn spend_released_funds_after_pause(is_pause_hidden: bool) -> Outcome {
    let (mut simulation, endorsers) = (start_with_open_chains(4, 1)?, list_members(1..4));
    let hosts = Vec::from_iter(endorsers.iter().flat_map(|&member| simulation.get_hosts(member)));
    simulation.ledger.disconnected_hosts.extend(hosts.iter().copied());
    hosts.iter().for_each(|&host| simulation.set_paused(host, true));
    let batch = create_next_batch(&mut simulation, BYZANTINE, &[(endorsers[0], DEPOSIT)]);
    let paused_ms = simulation.queue.now_ms();
    simulation.submit_as_member(BYZANTINE, Transaction::CloseAccount);
    simulation.wait_for("the release", |simulation| {
        simulation.ledger.view().get_account(BYZANTINE).released == u128::from(DEPOSIT)
    })?;
    for host in hosts {
        if is_pause_hidden {
            simulation.hide_pause(host, simulation.queue.now_ms() - paused_ms);
        }
        simulation.set_paused(host, false);
    }
    simulation.run_for(5_000)?;
    let bundle = simulation.propose_bundle(BYZANTINE, vec![batch], &endorsers);
    simulation.run_for(300)?;
    assert!(simulation.create_certificate(&bundle).is_none(), "a quorum endorses released funds");
    Ok(())
}

#[test]
fn members_endorse_no_released_funds_after_a_pause() -> Outcome {
    spend_released_funds_after_pause(false)
}

/// A known issue: only the monotonic clock tells a node the age of its view.
#[test]
#[should_panic(expected = "quorums endorsed two chains of payer 0")]
fn members_endorse_no_released_funds_after_a_hidden_pause() {
    spend_released_funds_after_pause(true).unwrap();
}

/// Rebuilds the ledger from its latest view and the members' cuts, as after the loss of both copies.
fn restore_ledger(simulation: &mut Simulation) -> Outcome {
    simulation.ledger.is_down = true;
    simulation.run_for(1_000)?;
    let (membership, view) = (&simulation.membership, simulation.ledger.view());
    let list_entries = |cut: &Cut| {
        Vec::from_iter(membership.registry.accounts().filter_map(|it| cut.get_entry(it)))
    };
    // Simulated nodes have no `ledger-cut` file, in which real ones store the heads of seals.
    let mut entries = list_entries(simulation.ledger.server.contract().accepted_cut());
    entries.retain(|entry| entry.head.header().is_seal());
    for process in simulation.hosts.iter().flat_map(|host| &host.process) {
        entries.extend(list_entries(process.node.get_committed_state().cut()));
    }
    let mut heads = HeadPool::new(membership.clone());
    entries.iter().for_each(|entry| _ = heads.insert_entry(entry).unwrap());
    let mut contract = Contract::rebuild(get_ledger_keys(), view, &heads, Vec::new()).unwrap();
    contract.start_restore(1);
    contract.lineage_mut().start_run(BlockId { run_id: 1, height: view.height + 1 });
    simulation.ledger.server = MemoryLedger::from_contract(membership.clone(), contract);
    simulation.ledger.is_down = false;
    simulation.publish_block()
}

#[test]
fn ledger_that_is_restored_at_any_stage_of_a_seal_settles_every_payment() -> Outcome {
    let (payee, sealed_payer) = (AccountId(1), AccountId(2));
    for block_count in 1..12 {
        let mut simulation = start_with_open_chains(4, 1)?;
        pay_in_secret(&mut simulation, BYZANTINE, (payee, AMOUNT), &list_members([2, 3]))?;
        simulation.pay_and_wait(sealed_payer, AccountId(3))?;
        simulation.submit_as_member(BYZANTINE, Transaction::CloseAccount);
        simulation.submit_as_member(sealed_payer, Transaction::RequestSeal { generation: 0 });
        simulation.run_for(block_count * simulation.config.parameters.block_interval_ms)?;
        restore_ledger(&mut simulation)?;
        simulation.pay_and_wait(sealed_payer, AccountId(3))?;
        simulation.wait_for_settled_balance(payee, DEPOSIT + AMOUNT)?;
        simulation.wait_for("the release", |simulation| {
            simulation.ledger.view().get_account(BYZANTINE).released == u128::from(DEPOSIT - AMOUNT)
        })?;
        simulation.finish()?;
    }
    Ok(())
}
