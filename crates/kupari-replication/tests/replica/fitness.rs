//! Nodes that fail only partly, in members of two and of three nodes. Node 0 leads at first.

use kupari_replication::Impairment;

use crate::cluster::{BLOCK_MS, Cluster};
use crate::node::Node;
use crate::witnesses::Availability;

const SLOW_WRITE_MS: u64 = 600;
/// Each way to impair a node.
const FAULTS: [fn(&mut Node); 4] = [
    |node| node.is_uplink_cut = true,
    |node| node.is_ledger_cut = true,
    |node| node.extra_write_ms = SLOW_WRITE_MS,
    |node| node.is_disk_stalled = true,
];

/// Appends an entry on each leader every 100 ms.
pub fn run_load(cluster: &mut Cluster, duration_ms: u64) {
    for _ in 0..duration_ms / 100 {
        for leader in cluster.iter_leaders().collect::<Vec<_>>() {
            cluster.append(leader, 1);
        }
        cluster.run_for(100);
    }
}

#[track_caller]
pub fn assert_commits_quickly(cluster: &mut Cluster, leader: usize) {
    assert_eq!(cluster.iter_leaders().collect::<Vec<_>>(), [leader]);
    let position = cluster.append(leader, 1);
    cluster.wait_until(50, |cluster| cluster.checker.is_committed(position));
}

#[test]
fn impaired_leader_hands_over_once_and_is_reported() {
    for (node_count, inject_fault) in
        [2, 3].into_iter().flat_map(|count| FAULTS.map(|fault| (count, fault)))
    {
        let mut cluster = Cluster::start(node_count);
        run_load(&mut cluster, BLOCK_MS);
        inject_fault(&mut cluster.nodes[0]);
        run_load(&mut cluster, BLOCK_MS + 2_500);
        assert_commits_quickly(&mut cluster, 1);

        let term_count = cluster.checker.term_count;
        run_load(&mut cluster, 20_000);
        assert_eq!((cluster.checker.term_count, cluster.checker.recovery_count), (term_count, 1));
        let impairments = cluster.get_replica(0).get_status().impairments;
        assert!(matches!(Vec::from_iter(impairments)[..], [(0, _)]));
    }
}

#[test]
fn leadership_stays_put_when_all_nodes_are_equally_impaired() {
    for (node_count, inject_fault) in
        [2, 3].into_iter().flat_map(|count| FAULTS.map(|fault| (count, fault)))
    {
        let mut cluster = Cluster::start(node_count);
        cluster.nodes.iter_mut().for_each(inject_fault);
        run_load(&mut cluster, 30_000);
        assert_eq!(cluster.checker.term_count, 1);
    }
}

#[test]
fn end_of_a_network_outage_moves_no_leadership() {
    let mut cluster = Cluster::start(3);
    cluster.witnesses.availability = Availability::Unavailable;
    run_load(&mut cluster, 10_000);
    // The followers happen to reconnect a little earlier.
    cluster.witnesses.availability = Availability::Complete;
    cluster.nodes[0].is_uplink_cut = true;
    run_load(&mut cluster, 400);
    cluster.nodes[0].is_uplink_cut = false;
    run_load(&mut cluster, 10_000);
    assert_eq!(cluster.checker.term_count, 1);
    assert!(!cluster.get_replica(1).is_standby());
}

#[test]
fn slow_follower_of_a_pair_leaves_the_write_quorum_until_its_disk_recovers() {
    let mut cluster = Cluster::start(2);
    cluster.nodes[1].extra_write_ms = SLOW_WRITE_MS;
    run_load(&mut cluster, 2_500);
    assert_commits_quickly(&mut cluster, 0);
    cluster.run_for(20_000);
    let status = cluster.get_replica(0).get_status();
    assert!(status.is_sole_writer && status.impairments.contains(&(1, Impairment::SlowDisk)));
    assert!(cluster.get_replica(1).get_status().waiting_on.is_some());

    cluster.nodes[1].extra_write_ms = 0;
    assert_eq!(cluster.wait_for_sync(6_000), 0);
    assert_eq!(cluster.checker.term_count, 2);
}

#[test]
fn slow_follower_stays_in_the_write_quorum_while_a_claim_cannot_finish() {
    let mut cluster = Cluster::start(2);
    (cluster.witnesses.availability, cluster.ledger.is_down) = (Availability::Partial(0), true);
    cluster.nodes[1].extra_write_ms = SLOW_WRITE_MS;
    run_load(&mut cluster, 20_000);
    assert_eq!(cluster.checker.term_count, 1);
    let position = cluster.append(0, 1);
    cluster.wait_until(3 * SLOW_WRITE_MS, |cluster| cluster.checker.is_committed(position));

    cluster.ledger.is_down = false;
    run_load(&mut cluster, 3 * BLOCK_MS);
    assert_commits_quickly(&mut cluster, 0);
}

#[test]
fn slow_follower_does_not_rejoin_after_each_silence() {
    let mut cluster = Cluster::start(2);
    cluster.nodes[1].extra_write_ms = SLOW_WRITE_MS;
    for _ in 0..5 {
        run_load(&mut cluster, 11_000);
        cluster.nodes[1].is_paused = true;
        run_load(&mut cluster, 1_500);
        cluster.nodes[1].is_paused = false;
    }
    assert_eq!(cluster.checker.term_count, 2);
}

#[test]
fn leadership_stays_put_when_both_disks_are_slow_by_different_amounts() {
    let mut cluster = Cluster::start(2);
    (cluster.nodes[0].extra_write_ms, cluster.nodes[1].extra_write_ms) =
        (6 * SLOW_WRITE_MS, SLOW_WRITE_MS);
    run_load(&mut cluster, 30_000);
    assert_eq!(cluster.checker.term_count, 1);
}

#[test]
fn one_slow_write_changes_nothing() {
    let mut cluster = Cluster::start(2);
    cluster.nodes[1].extra_write_ms = SLOW_WRITE_MS;
    cluster.append(0, 1);
    cluster.run_for(100);
    cluster.nodes[1].extra_write_ms = 0;
    cluster.run_for(20_000);
    assert_eq!(cluster.checker.term_count, 1);
}

#[test]
fn pair_stops_waiting_for_a_stuck_disk_within_a_second() {
    for stuck_node in [0, 1] {
        let mut cluster = Cluster::start(2);
        run_load(&mut cluster, 2_000);
        cluster.nodes[stuck_node].is_disk_stalled = true;
        let position = cluster.append(0, 1);
        run_load(&mut cluster, 1_000);
        assert!(cluster.checker.is_committed(position), "stuck_node: {stuck_node}");
        assert_commits_quickly(&mut cluster, 1 - stuck_node);
    }
}

#[test]
fn common_disk_stall_that_one_write_escapes_changes_nothing() {
    for (first_node, is_loaded) in [(0, false), (0, true), (1, false), (1, true)] {
        let mut cluster = Cluster::start(2);
        run_load(&mut cluster, 2_000);
        cluster.nodes[first_node].is_disk_stalled = true;
        cluster.append(0, 1);
        cluster.run_for(50);
        cluster.nodes[1 - first_node].is_disk_stalled = true;
        if is_loaded {
            run_load(&mut cluster, 3_000)
        } else {
            cluster.run_for(3_000)
        }
        assert_eq!(cluster.checker.term_count, 1);
    }
}

#[test]
fn slow_leader_does_not_hand_over_to_a_node_without_an_uplink() {
    let mut cluster = Cluster::start(3);
    cluster.nodes[0].extra_write_ms = SLOW_WRITE_MS;
    cluster.nodes[1].is_uplink_cut = true;
    run_load(&mut cluster, 10_000);
    assert_commits_quickly(&mut cluster, 2);
    assert_eq!(cluster.checker.term_count, 2);
}

#[test]
fn voter_without_an_uplink_claims_through_its_restarted_sibling() {
    let mut cluster = Cluster::start(2);
    cluster.nodes[0].is_uplink_cut = true;
    cluster.restart(1);
    run_load(&mut cluster, 6_000);
    assert_commits_quickly(&mut cluster, 1);
    assert_eq!(cluster.checker.recovery_count, 1);
}

#[test]
fn repeated_stalls_lengthen_the_timeouts_until_they_cease() {
    for node_count in [2, 3] {
        let mut cluster = Cluster::start(node_count);
        let stall_leaders = |cluster: &mut Cluster| {
            for _ in 0..10 {
                let leader = cluster.wait_for_sync(10_000);
                cluster.nodes[leader].is_paused = true;
                run_load(cluster, 1_500);
                cluster.nodes[leader].is_paused = false;
                run_load(cluster, 500);
            }
            cluster.checker.term_count
        };
        assert_eq!(stall_leaders(&mut cluster), stall_leaders(&mut cluster));

        cluster.run_for(60_000);
        let leader = cluster.wait_for_sync(1_000);
        cluster.crash(leader);
        let follower = (leader + 1) % node_count;
        cluster.wait_until(1_100, |cluster| {
            cluster.get_replica(follower).get_leader() != Some(leader as u8)
        });
    }
}

#[test]
fn leader_without_an_uplink_hands_over_to_a_slow_sibling() {
    let mut cluster = Cluster::start(2);
    cluster.nodes[1].extra_write_ms = SLOW_WRITE_MS;
    run_load(&mut cluster, 5_000);
    assert!(cluster.get_replica(0).is_sole_writer());

    cluster.nodes[0].is_uplink_cut = true;
    run_load(&mut cluster, 10_000);
    assert_eq!(cluster.iter_leaders().collect::<Vec<_>>(), [1]);
    let (term_count, position) = (cluster.checker.term_count, cluster.append(1, 1));
    run_load(&mut cluster, 20_000);
    assert!(cluster.checker.is_committed(position));
    assert_eq!((cluster.checker.term_count, cluster.checker.recovery_count), (term_count, 1));

    cluster.nodes[0].is_uplink_cut = false;
    run_load(&mut cluster, 10_000);
    assert_commits_quickly(&mut cluster, 0);
}

#[test]
fn excluded_node_rejoins_while_a_voter_has_a_stalled_disk() {
    for (stopped_node, stalled_node, healthy_node) in [(0, 1, 2), (0, 2, 1), (2, 0, 1)] {
        let mut cluster = Cluster::start(3);
        cluster.nodes[stalled_node].is_disk_stalled = true;
        cluster.crash(stopped_node);
        cluster.close_links(stopped_node);
        cluster.report_stopped(stopped_node);
        run_load(&mut cluster, 6_000);

        cluster.restart(stopped_node);
        run_load(&mut cluster, 3_000);
        assert_commits_quickly(&mut cluster, healthy_node);
        assert_eq!(cluster.checker.recovery_count, 1);
    }
}

#[test]
fn sole_writer_resumes_after_a_restart_while_its_sibling_has_a_stalled_disk() {
    for (stalled_node, writer) in [(0, 1), (1, 0)] {
        let mut cluster = Cluster::start(2);
        cluster.nodes[stalled_node].is_disk_stalled = true;
        run_load(&mut cluster, 8_000);
        assert!(cluster.get_replica(writer).is_sole_writer());

        cluster.restart(writer);
        run_load(&mut cluster, 3_000);
        assert_commits_quickly(&mut cluster, writer);

        cluster.nodes[stalled_node].is_disk_stalled = false;
        assert_eq!(cluster.wait_for_sync(10_000), writer);
    }
}

#[test]
fn sole_writers_old_or_empty_disk_is_refilled_from_a_sibling_with_a_stalled_disk() {
    for (writer, is_empty) in [(0, false), (0, true), (1, false), (1, true)] {
        let mut cluster = Cluster::start(2);
        cluster.nodes[1 - writer].is_disk_stalled = true;
        run_load(&mut cluster, 8_000);
        assert!(cluster.get_replica(writer).is_sole_writer());
        let disk = if is_empty { Default::default() } else { cluster.nodes[writer].disk.clone() };
        let position = cluster.commit(writer, 1);
        cluster.run_for(500);

        cluster.restart_with_disk(writer, disk);
        run_load(&mut cluster, 10_000);
        assert_commits_quickly(&mut cluster, writer);
        assert!(cluster.checker.is_committed(position), "node {writer}, is_empty: {is_empty}");
        assert!(crate::rollback::has_reported_rollback(&cluster, writer));
    }
}
