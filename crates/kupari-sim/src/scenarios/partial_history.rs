//! A node with an empty disk that votes while it copies the history.

use kupari_protocol::{NodeStatus, SiblingMessage, SnapshotPolicy};
use kupari_types::AccountId;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{create_config, start_network};
use crate::disk::DiskImage;
use crate::faults::FaultKind;
use crate::host::HostId;
use crate::network::Partition;
use crate::report::Outcome;
use crate::simulation::Simulation;

const PAYER: AccountId = AccountId(0);
const PAYEE: AccountId = AccountId(1);
const EARLY_PAYMENT_COUNT: usize = 20;

impl Simulation {
    fn get_node_status(&self, host: HostId) -> NodeStatus {
        self.hosts[host].process.as_ref().unwrap().node.get_status()
    }

    fn wait_for_voters(&mut self) -> Outcome {
        self.wait_for("three voters", |simulation| {
            let mut hosts = simulation.get_hosts(PAYER).into_iter();
            hosts.all(|host| simulation.get_node_status(host).replication.is_voter)
        })
    }

    /// Repeats every early payment, lets the copy proceed, and runs the final checks.
    fn finish_copy(mut self, expected_rollback_count: u64) -> Outcome {
        self.submit_payments(PAYER.index(), &Vec::from_iter(0..EARLY_PAYMENT_COUNT));
        self.run_for(3_000)?;
        self.network.sibling_filter = |_| true;
        self.finish()?;
        let leader = self.find_leader(PAYER).unwrap();
        assert_eq!(self.get_node_status(leader).replication.whole_copy_count, 3);
        let rollback_count = self.report.counts.get("rollback reported").copied();
        assert_eq!(rollback_count.unwrap_or(0).min(1), expected_rollback_count);
        Ok(())
    }
}

/// Returns a trio's leader, its other whole node, and a voter whose copy of the history is stuck.
fn start_copy(seed: u64, snapshot_log_bytes: usize) -> Outcome<(Simulation, [HostId; 3])> {
    let mut config = create_config(4, 0);
    config.seed = seed;
    config.members[PAYER.index()].node_count = 3;
    (config.tuning.snapshot_log_bytes, config.tuning.history_page_bytes) = (snapshot_log_bytes, 1);
    let mut simulation = start_network(config)?;
    for _ in 0..EARLY_PAYMENT_COUNT {
        simulation.pay_and_wait(PAYER, PAYEE)?;
    }
    // After a restart, no node has the entries before its snapshot.
    simulation.crash_member(PAYER);
    simulation.start_member(PAYER)?;
    simulation.pay_and_wait(PAYER, PAYEE)?;
    simulation.wait_for_voters()?;
    let mut hosts: [HostId; 3] = simulation.get_hosts(PAYER).try_into().unwrap();
    hosts.sort_by_key(|&host| Some(host) != simulation.find_leader(PAYER));
    simulation.network.sibling_filter = |message| {
        !matches!(message, SiblingMessage::FetchHistory { snapshot: SnapshotPolicy::Never, .. })
    };
    simulation.replace_disk(hosts[2], DiskImage::default());
    simulation.start_process(hosts[2])?;
    simulation.wait_for_voters()?;
    simulation.run_for(500)?;
    assert!(simulation.get_node_status(hosts[2]).missing_history_bytes > 0);
    let status = simulation.get_node_status(hosts[0]).replication;
    assert_eq!((status.voter_count, status.in_sync_count, status.whole_copy_count), (3, 2, 2));
    Ok((simulation, hosts))
}

#[test]
fn node_without_the_history_commits_and_continues_its_copy_after_a_restart() -> Outcome {
    // With the smaller log, the node's state leaves its history further behind.
    for snapshot_log_bytes in [1, 10_000] {
        let (mut simulation, [_, follower, copier]) = start_copy(1, snapshot_log_bytes)?;
        simulation.crash_process(copier);
        simulation.start_process(copier)?;
        simulation.wait_for_voters()?;
        simulation.crash_process(follower);
        for _ in 0..5 {
            simulation.pay_and_wait(PAYER, PAYEE)?;
        }
        assert!(simulation.get_node_status(copier).replication.waiting_on.is_some());
        simulation.start_process(follower)?;
        simulation.finish_copy(0)?;
    }
    Ok(())
}

#[test]
fn node_without_the_history_passes_the_longest_log_to_a_node_that_has_it() -> Outcome {
    for snapshot_log_bytes in [1, 10_000] {
        let (mut simulation, [leader, follower, _]) = start_copy(1, snapshot_log_bytes)?;
        let partition = Partition {
            is_inside: (0..simulation.hosts.len()).map(|host| host == follower).collect(),
            exempt_hosts: Vec::new(),
            blocks_inbound: true,
            blocks_outbound: true,
            is_detected: false,
        };
        simulation.network.partitions.insert(0, partition);
        simulation.pay_and_wait(PAYER, PAYEE)?;
        simulation.replace_disk(leader, DiskImage::default());
        simulation.network.partitions.clear();
        simulation.pay_and_wait(PAYER, PAYEE)?;
        assert_eq!(simulation.find_leader(PAYER), Some(follower));
        simulation.start_process(leader)?;
        simulation.finish_copy(0)?;
    }
    Ok(())
}

#[test]
fn loss_of_every_whole_history_during_a_copy_is_a_rollback() -> Outcome {
    let (mut simulation, [leader, follower, _]) = start_copy(1, 10_000)?;
    simulation.checker.note_rollback(PAYER);
    for host in [leader, follower] {
        simulation.replace_disk(host, DiskImage::default());
    }
    [leader, follower].into_iter().try_for_each(|host| simulation.start_process(host))?;
    simulation
        .wait_for("the reset", |simulation| simulation.report.counts.contains_key("reset"))?;
    simulation.finish_copy(1)
}

#[test]
fn promises_hold_under_random_faults_during_a_copy() -> Outcome {
    use FaultKind::*;
    let kinds = [
        CrashNode,
        CrashMember,
        PauseNode,
        IsolateNode,
        CutSiblingLinks,
        CutUplink,
        StallDisk,
        LoseDisk,
        LoseAllDisks,
    ];
    for seed in 0..30 {
        let (mut simulation, hosts) = start_copy(seed, [1, 10_000][seed as usize % 2])?;
        for round in 0..10 {
            if round == seed % 15 {
                simulation.network.sibling_filter = |_| true;
            }
            simulation.back_up_member(PAYER);
            let (&kind, &host) =
                kinds.choose(&mut simulation.rng).zip(hosts.choose(&mut simulation.rng)).unwrap();
            simulation.inject_fault(kind, host);
            simulation.submit_payment_from_each(&[PAYER, PAYEE]);
            let old_index = simulation.rng.random_range(0..EARLY_PAYMENT_COUNT);
            simulation.submit_payments(PAYER.index(), &[old_index]);
            let duration_ms = simulation.rng.random_range(1..5_000);
            simulation.run_for(duration_ms).inspect_err(|_| eprintln!("seed {seed}"))?;
        }
        simulation.network.sibling_filter = |_| true;
        simulation.finish().inspect_err(|_| eprintln!("seed {seed}"))?;
    }
    Ok(())
}

#[test]
#[should_panic(expected = "the node does not vote without the history")]
fn node_of_a_pair_votes_before_it_has_the_history() {
    let mut config = create_config(4, 0);
    config.members[PAYER.index()].node_count = 2;
    (config.tuning.snapshot_log_bytes, config.tuning.history_page_bytes) = (1, 1);
    let mut simulation = start_network(config).unwrap();
    (0..EARLY_PAYMENT_COUNT).for_each(|_| _ = simulation.pay_and_wait(PAYER, PAYEE).unwrap());
    simulation.crash_member(PAYER);
    simulation.start_member(PAYER).unwrap();
    simulation.pay_and_wait(PAYER, PAYEE).unwrap();
    simulation.wait_for_voters().unwrap();
    simulation.network.sibling_filter = |message| !matches!(message, SiblingMessage::FetchHistory { start, .. } if start.offset > 0);
    let host = simulation.get_hosts(PAYER)[1];
    simulation.replace_disk(host, DiskImage::default());
    simulation.start_process(host).unwrap();
    simulation.run_for(20_000).unwrap();
    let status = simulation.get_node_status(host);
    assert!(status.missing_history_bytes > 0);
    assert!(status.replication.is_voter, "the node does not vote without the history");
}
