//! Both nodes of a pair claim its register while its witnesses change. The checker fails if both write.

use kupari_protocol::Input;
use kupari_protocol::watcher::LedgerLinkEvent;

use super::*;
use crate::host::HostId;
use crate::network::Partition;

const PAIR: AccountId = PAYER;

fn start_with_pair() -> Outcome<Simulation> {
    let mut config = create_config(7, 0);
    config.members.iter_mut().for_each(|member| member.node_count = 1);
    config.members[PAIR.index()].node_count = 2;
    start_network(config)
}

impl Simulation {
    /// Cuts `hosts` off from all others, except from `exempt_hosts`.
    fn isolate_hosts(&mut self, hosts: &[HostId], exempt_hosts: Vec<HostId>) {
        let partition = Partition {
            is_inside: (0..self.hosts.len()).map(|host| hosts.contains(&host)).collect(),
            exempt_hosts,
            blocks_inbound: true,
            blocks_outbound: true,
            is_detected: true,
        };
        self.network.partitions.insert(0, partition);
        self.queue.schedule(0, Event::RefreshLinks);
    }

    fn is_leading(&self, host: HostId) -> bool {
        self.hosts[host].process.as_ref().is_some_and(|it| it.node.get_status().is_leading)
    }
}

#[test]
fn only_one_node_writes_if_both_claim_in_any_block_of_a_departure_or_of_their_closing() -> Outcome {
    for (leaver, block_count) in
        [AccountId(6), PAIR].into_iter().flat_map(|it| (0..7).map(move |count| (it, count)))
    {
        let mut simulation = start_with_pair()?;
        let nodes = simulation.get_hosts(PAIR);
        simulation.submit_as_owner(leaver, OwnerAction::Leave)?;
        simulation.run_for(block_count * simulation.config.parameters.block_interval_ms)?;
        // Each node reaches every witness, but not its sibling. One of them misses the next blocks.
        let witnesses = (0..simulation.hosts.len()).filter(|host| !nodes.contains(host)).collect();
        simulation.isolate_hosts(&nodes[..1], witnesses);
        simulation.ledger.disconnected_hosts.insert(nodes[block_count as usize % 2]);
        simulation.submit_payment_from_each(&[PAIR, PAYEE]);
        simulation.wait_for_epoch(2)?;
        simulation.run_for(3_000)?;
        simulation.ledger.disconnected_hosts.clear();
        simulation.pay_and_wait(PAYEE, AccountId(3))?;
        simulation.wait_for("exactly one leader", |simulation| {
            nodes.iter().filter(|&&host| simulation.is_leading(host)).count() == 1
        })?;
        simulation.finish()?;
        assert!(!simulation.report.counts.contains_key("rollback reported"));
    }
    Ok(())
}

#[test]
fn stale_node_does_not_take_over_through_a_quorum_of_unbonded_keys() -> Outcome {
    check_takeover_through_unbonded_keys(false)
}

#[test]
fn stale_node_does_not_take_over_through_unbonded_keys_after_a_restore_of_the_ledger() -> Outcome {
    check_takeover_through_unbonded_keys(true)
}

/// With `is_view_discarded`, the node's link to the ledger reports that a restore has discarded its block.
fn check_takeover_through_unbonded_keys(is_view_discarded: bool) -> Outcome {
    let (mut simulation, leavers) = (start_with_pair()?, [2, 3, 4, 5, 6].map(AccountId));
    let (mut nodes, leader) = (simulation.get_hosts(PAIR), simulation.find_leader(PAIR));
    nodes.sort_by_key(|&host| Some(host) == leader);
    let (stale_node, hosts) = (nodes[0], leavers.map(|it| simulation.get_hosts(it)[0]));
    let old_disks = hosts.map(|host| simulation.hosts[host].disk.durable.clone());
    simulation.isolate_hosts(&[stale_node], Vec::new());
    simulation.ledger.disconnected_hosts.insert(stale_node);
    simulation.pay_and_wait(PAIR, AccountId(0))?;
    leavers
        .iter()
        .try_for_each(|&member| simulation.submit_as_owner(member, OwnerAction::Leave))?;
    leavers.iter().try_for_each(|&member| simulation.wait_for_bond(member))?;

    // Old disks without the ledger stand in for keys that deny the sibling's record.
    simulation.ledger.disconnected_hosts.extend(hosts);
    simulation.isolate_hosts(&[&hosts[..], &[stale_node]].concat(), Vec::new());
    for (member, image) in leavers.into_iter().zip(old_disks) {
        simulation.restore_member(member, image)?;
    }
    for _ in 0..60 {
        if is_view_discarded {
            let id = simulation.hosts[stale_node].process.as_ref().expect("the node runs").id;
            let discarding = LedgerLinkEvent::ViewDiscarded(simulation.membership.roster().clone());
            for event in [LedgerLinkEvent::Restoring, discarding, LedgerLinkEvent::CutRequired] {
                simulation.deliver_input(id, Input::LedgerLink(event));
            }
        }
        simulation.run_for(1_000)?;
        assert!(!simulation.is_leading(stale_node));
    }
    Ok(())
}
