//! Nodes that fail, wholly or partly, while their members keep paying.

use kupari_protocol::PeerMessage;
use kupari_protocol::message::CatchUpMessage;
use kupari_types::AccountId;

use super::{TIMEOUT_MS, create_config, start_network};
use crate::disk::DiskImage;
use crate::network::Partition;
use crate::report::Outcome;
use crate::simulation::Simulation;

/// Starts a network in which even members have three nodes, and odd ones two.
fn start_mixed_network(member_count: usize) -> Outcome<Simulation> {
    let mut config = create_config(member_count, 0);
    for (index, member) in config.members.iter_mut().enumerate() {
        member.node_count = 3 - index as u8 % 2;
    }
    start_network(config)
}

impl Simulation {
    /// Asserts that a payment of `payer` is certified within `timeout_ms`. Its client tries a random
    /// node every 50 ms.
    #[track_caller]
    fn assert_pays_within(&mut self, payer: AccountId, timeout_ms: u64) -> Outcome {
        let start_ms = self.queue.now_ms();
        let outflow = self.checker.chains.cut().get_outflow(payer);
        let index =
            self.groups[payer.index()].client.add_payment(AccountId(u32::from(payer.0 == 0)), 1);
        while self.checker.chains.cut().get_outflow(payer) == outflow
            && self.queue.now_ms() - start_ms <= timeout_ms
        {
            self.submit_payments(payer.index(), &[index]);
            self.run_for(50)?;
        }
        let duration_ms = self.queue.now_ms() - start_ms;
        assert!(duration_ms <= timeout_ms, "member {payer} paid after {duration_ms} ms");
        Ok(())
    }
}

#[test]
fn rolling_restart_with_empty_disks_needs_no_block() -> Outcome {
    let mut simulation = start_mixed_network(4)?;
    for host in 0..simulation.hosts.len() {
        simulation.replace_disk(host, DiskImage::default());
        simulation.assert_pays_within(simulation.hosts[host].member, 1_000)?;
        simulation.start_process(host)?;
        simulation.wait_for("the node to be ready", |simulation| {
            let process = simulation.hosts[host].process.as_ref().unwrap();
            process.node.get_status().replication.waiting_on.is_none()
        })?;
    }
    assert_eq!(simulation.report.counts.get("record submitted to the ledger"), None);
    simulation.finish()
}

#[test]
fn disk_loss_beside_an_unfilled_node_is_a_rollback_only_after_the_survivor_restarts() -> Outcome {
    check_disk_loss_beside_an_unfilled_node(&[(0, false), (0, true), (1, true)])
}

#[test]
fn loss_of_a_followers_disk_beside_an_unfilled_node_is_no_rollback() -> Outcome {
    check_disk_loss_beside_an_unfilled_node(&[(1, false)])
}

fn check_disk_loss_beside_an_unfilled_node(cases: &[(usize, bool)]) -> Outcome {
    let payer = AccountId(0);
    for &(lost_replica, has_restart) in cases {
        let mut config = create_config(4, 0);
        config.members[payer.index()].node_count = 3;
        let mut simulation = Simulation::new(config)?;
        let hosts = simulation.get_hosts(payer);
        simulation.hosts[hosts[2]].disk_stalled_until_ms = TIMEOUT_MS;
        simulation
            .wait_for("the opening skip", |simulation| simulation.get_certified_index(payer) > 0)?;
        simulation.crash_process(hosts[2]);
        // The crash may have kept some unsynced writes.
        simulation.hosts[hosts[2]].disk.durable = DiskImage::default();
        simulation.hosts[hosts[2]].disk_stalled_until_ms = 0;
        simulation.run_for(1_000)?;
        simulation.pay_and_wait(payer, AccountId(1))?;
        assert_eq!(simulation.hosts[hosts[2]].voter_ballot, 0);

        assert!(simulation.permit_disk_loss(hosts[lost_replica]));
        simulation.replace_disk(hosts[lost_replica], DiskImage::default());
        if has_restart {
            simulation.crash_process(hosts[1 - lost_replica]);
        }
        simulation.start_member(payer)?;
        simulation.finish()?;
        assert_eq!(simulation.checker.is_intact(payer), !has_restart);
        assert_eq!(simulation.report.counts.contains_key("rollback reported"), has_restart);
    }
    Ok(())
}

#[test]
fn payments_resume_after_every_pair_loses_a_node_and_again_after_all_others_restart() -> Outcome {
    let mut simulation = start_mixed_network(12)?;
    let members: Vec<_> = simulation.membership.registry.accounts().collect();
    for (index, &pair) in members.iter().skip(1).step_by(2).enumerate() {
        let host = simulation.get_hosts(pair)[index % 2];
        simulation.crash_process(host);
        simulation.hosts[host].is_stopped = true;
    }
    let pay_from_each = |simulation: &mut Simulation| {
        members.iter().try_for_each(|&payer| simulation.assert_pays_within(payer, 60_000))
    };
    pay_from_each(&mut simulation)?;
    members.iter().for_each(|&member| simulation.crash_member(member));
    members.iter().try_for_each(|&member| simulation.start_member(member))?;
    pay_from_each(&mut simulation)?;
    assert!(simulation.report.counts["record submitted to the ledger"] >= 12);
    simulation.hosts.iter_mut().for_each(|host| host.is_stopped = false);
    simulation.finish()
}

#[test]
fn leader_whose_uplink_silently_drops_either_direction_is_replaced() -> Outcome {
    let mut simulation = start_mixed_network(4)?;
    for payer in [AccountId(0), AccountId(1)] {
        for (blocks_inbound, blocks_outbound) in [(true, false), (false, true), (true, true)] {
            let leader = simulation.find_leader(payer).unwrap();
            let is_inside = (0..simulation.hosts.len()).map(|host| host == leader).collect();
            let mut exempt_hosts = simulation.get_hosts(payer);
            exempt_hosts.retain(|&host| host != leader);
            let partition = Partition {
                is_inside,
                exempt_hosts,
                blocks_inbound,
                blocks_outbound,
                is_detected: false,
            };
            simulation.network.partitions.insert(0, partition);
            simulation.assert_pays_within(payer, 4_000)?;
            simulation.network.partitions.clear();
            simulation.run_for(3_000)?;
        }
    }
    simulation.finish()
}

#[test]
fn outage_of_the_network_changes_no_leader() -> Outcome {
    let mut simulation = start_mixed_network(4)?;
    let election_count = simulation.report.counts["leader elected"];
    simulation.set_filter(|_, _, _| false);
    simulation.run_for(30_000)?;
    simulation.network.filter = None;
    simulation.pay_and_wait(AccountId(1), AccountId(0))?;
    simulation.run_for(5_000)?;
    assert_eq!(simulation.report.counts["leader elected"], election_count);
    simulation.finish()
}

/// The witnesses lose all their disks, one member after the other, while a deposed leader is paused.
#[test]
fn sole_writer_refills_the_registers_of_witnesses_that_lost_them() -> Outcome {
    let (mut simulation, pair) = (start_mixed_network(4)?, AccountId(1));
    let former_leader = simulation.find_leader(pair).unwrap();
    simulation.set_paused(former_leader, true);
    simulation.pay_and_wait(pair, AccountId(0))?;
    let sole_writer = simulation.find_leader(pair).unwrap();
    for witness in [0, 2, 3].map(AccountId) {
        simulation.crash_member(witness);
        for host in simulation.get_hosts(witness) {
            simulation.hosts[host].disk.durable.witness_table = Default::default();
        }
        simulation.start_member(witness)?;
        simulation.pay_and_wait(witness, pair)?;
    }
    simulation.crash_process(sole_writer);
    simulation.set_paused(former_leader, false);
    simulation.run_for(30_000)?;
    assert_eq!(simulation.find_leader(pair), None);
    simulation.finish()
}

#[test]
fn stale_node_waits_for_the_sole_writer_although_no_witness_has_its_record() -> Outcome {
    check_stale_node_waits(false)
}

#[test]
fn recovering_stale_node_waits_although_no_witness_has_a_record() -> Outcome {
    check_stale_node_waits(true)
}

/// Restarts `pair`, and returns when both nodes are voters whose logs end in its recovery.
fn begin_recovery(simulation: &mut Simulation, pair: AccountId) -> Outcome {
    simulation.crash_member(pair);
    simulation.set_filter(|_, _, message| {
        !matches!(message, PeerMessage::CatchUp(CatchUpMessage::LockReport(_)))
    });
    simulation.start_member(pair)?;
    simulation.wait_for("two voters", |simulation| {
        simulation.get_hosts(pair).into_iter().all(|host| {
            simulation.hosts[host].process.as_ref().unwrap().node.get_status().replication.is_voter
        })
    })?;
    simulation.network.filter = None;
    Ok(())
}

/// Every witness loses its table, or gets an old one, while the sole writer is down.
fn check_stale_node_waits(is_recovering: bool) -> Outcome {
    for (is_stale_leader, has_old_tables) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let (mut simulation, pair) = (start_mixed_network(4)?, AccountId(1));
        if is_recovering {
            begin_recovery(&mut simulation, pair)?;
        }
        let witnesses = [0, 2, 3].map(AccountId);
        let hosts = witnesses.map(|witness| simulation.get_hosts(witness)).concat();
        let get_table = |&host: &usize| simulation.hosts[host].disk.durable.witness_table.clone();
        let old_tables: Vec<_> = hosts.iter().map(get_table).collect();
        let leader = simulation.find_leader(pair);
        let mut nodes = simulation.get_hosts(pair);
        nodes.sort_by_key(|&host| (Some(host) == leader) != is_stale_leader);
        let (stale_node, sole_writer) = (nodes[0], nodes[1]);
        simulation.set_paused(stale_node, true);
        // The paused node's inbox would otherwise get the sole writer's record.
        let partition = Partition {
            is_inside: (0..simulation.hosts.len()).map(|host| host == stale_node).collect(),
            exempt_hosts: Vec::new(),
            blocks_inbound: true,
            blocks_outbound: true,
            is_detected: false,
        };
        simulation.network.partitions.insert(0, partition);
        simulation.pay_and_wait(pair, AccountId(0))?;
        simulation.crash_process(sole_writer);
        witnesses.iter().for_each(|&witness| simulation.crash_member(witness));
        for (&host, table) in hosts.iter().zip(old_tables) {
            simulation.hosts[host].disk.durable.witness_table =
                if has_old_tables { table } else { Default::default() };
        }
        witnesses.iter().try_for_each(|&witness| simulation.start_member(witness))?;
        simulation.network.partitions.clear();
        simulation.set_paused(stale_node, false);
        simulation.run_for(30_000)?;
        assert_eq!(simulation.find_leader(pair), None);
        simulation.finish()?;
        assert!(!simulation.report.counts.contains_key("rollback reported"));
    }
    Ok(())
}
