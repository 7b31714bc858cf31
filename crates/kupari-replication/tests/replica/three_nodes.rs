//! A member with three nodes. Node 0 leads at first, and the first boot is one recovery.

use kupari_replication::StoredLog;

use crate::cluster::{Cluster, LARGE_ENTRY_BYTES};

#[test]
fn first_boot_waits_for_every_node() {
    let mut cluster = Cluster::new(3, 0);
    cluster.crash(2);
    cluster.run_for(20_000);
    assert_eq!(cluster.checker.term_count, 0);
    let waiting_on = cluster.get_replica(0).get_status().waiting_on.unwrap();
    assert_eq!(waiting_on, "node 2 to become reachable or be declared lost");

    cluster.restart(2);
    cluster.wait_for_sync(500);
    assert_eq!((cluster.checker.term_count, cluster.checker.recovery_count), (1, 1));
}

#[test]
fn an_entry_costs_one_write_per_node_and_one_exchange_per_follower() {
    let mut cluster = Cluster::start(3);
    let (packet_count, write_count) = (cluster.packet_count, cluster.write_count);
    cluster.run_for(10_000);
    assert_eq!(cluster.packet_count - packet_count, 4 * 10_000 / 200, "heartbeats and their acks");
    assert_eq!(cluster.write_count, write_count);

    cluster.run_for(20);
    let packet_count = cluster.packet_count;
    cluster.append(0, 1);
    cluster.commit(0, 1);
    cluster.run_for(50);
    assert_eq!((cluster.packet_count - packet_count, cluster.write_count - write_count), (4, 3));
}

#[test]
fn closed_link_fails_over_before_any_timeout() {
    let mut cluster = Cluster::start(3);
    let position = cluster.commit(0, 1);
    cluster.crash(0);
    cluster.close_links(0);
    cluster.wait_for_leader(1, 100);
    assert!(cluster.checker.is_committed(position));
    assert_eq!(cluster.checker.recovery_count, 1);
}

#[test]
fn paused_leader_neither_commits_nor_confirms_after_failover() {
    let mut cluster = Cluster::start(3);
    cluster.nodes[0].is_paused = true;
    cluster.wait_for_leader(1, 1_200);

    cluster.nodes[0].is_paused = false;
    cluster.cut_links.extend([(1, 0), (2, 0)]);
    let position = cluster.append(0, 1);
    let round = cluster.get_process(0).replica.request_round();
    cluster.wait_until(2_500, |cluster| cluster.get_replica(0).get_leading_term().is_none());
    assert!(cluster.get_replica(0).get_confirmed_round() < round);

    cluster.cut_links.clear();
    assert_eq!(cluster.wait_for_sync(1_000), 1);
    assert!(!cluster.checker.is_committed(position));
    assert_eq!(cluster.checker.term_count, 2);
}

#[test]
fn starvation_of_all_nodes_causes_no_election() {
    let mut cluster = Cluster::start(3);
    for _ in 0..5 {
        cluster.nodes.iter_mut().for_each(|node| node.is_paused = true);
        cluster.run_for(15_000);
        for node in [2, 1, 0] {
            cluster.nodes[node].is_paused = false;
            cluster.run_for(150);
        }
        cluster.commit(0, 1);
    }
    assert_eq!(cluster.checker.term_count, 1);
}

#[test]
fn follower_that_cannot_reach_the_leader_does_not_depose_it() {
    let mut cluster = Cluster::start(3);
    cluster.cut_links.extend([(0, 1), (1, 0)]);
    cluster.run_for(10_000);
    cluster.cut_links.clear();
    cluster.wait_for_sync(1_000);
    assert_eq!(cluster.checker.term_count, 1);
}

#[test]
fn leader_that_only_sends_is_replaced_despite_its_longer_log() {
    let mut cluster = Cluster::start(3);
    cluster.cut_links.extend([(1, 0), (2, 0)]);
    cluster.wait_for_leader(1, 3_000);
}

#[test]
fn slow_disks_delay_commits_but_not_rounds() {
    let mut cluster = Cluster::start(3);
    cluster.nodes.iter_mut().for_each(|node| node.is_disk_stalled = true);
    let position = cluster.append(0, 1);
    cluster.run_for(5_000);
    let round = cluster.get_process(0).replica.request_round();
    cluster.wait_until(20, |cluster| cluster.get_replica(0).get_confirmed_round() >= round);
    assert!(!cluster.checker.is_committed(position));
    assert_eq!(cluster.checker.term_count, 1);
}

#[test]
fn leader_with_a_stalled_disk_is_replaced() {
    let mut cluster = Cluster::start(3);
    cluster.nodes[0].is_disk_stalled = true;
    cluster.commit(0, 1);
    cluster.wait_for_leader(1, 3_000);
    cluster.run_for(9_000);
    assert!(cluster.get_replica(0).get_status().waiting_on.unwrap().contains("disk write"));
}

#[test]
fn rolling_restart_with_empty_disks_needs_no_recovery() {
    let mut cluster = Cluster::start(3);
    let position = cluster.commit(0, 1);
    for node in 0..3 {
        cluster.restart_with_disk(node, StoredLog::default());
        cluster.wait_for_sync(2_000);
    }
    assert!(cluster.checker.is_committed(position));
    assert_eq!(cluster.checker.recovery_count, 1);
}

#[test]
fn old_disk_and_lagging_node_do_not_form_a_majority() {
    let mut cluster = Cluster::start(3);
    let backup = cluster.nodes[1].disk.clone();
    cluster.isolate(2);
    let position = cluster.commit(0, 1);
    cluster.crash(0);
    cluster.restart_with_disk(1, backup);
    cluster.cut_links.clear();
    cluster.run_for(30_000);
    assert_eq!(cluster.checker.term_count, 1);

    cluster.restart(0);
    assert_eq!(cluster.wait_for_sync(1_000), 0);
    assert!(cluster.checker.is_committed(position));
    assert_eq!(cluster.checker.recovery_count, 2);
}

#[test]
fn deposed_leader_neither_truncates_nor_promotes_a_restarted_node() {
    for has_empty_disk in [false, true] {
        let mut cluster = Cluster::start(3);
        cluster.isolate(0);
        cluster.append(0, 1);
        cluster.run_step();
        cluster.nodes[0].is_paused = true;
        cluster.wait_for_leader(1, 1_500);
        let position = cluster.commit(1, 1);

        cluster.crash(1);
        let disk =
            if has_empty_disk { StoredLog::default() } else { cluster.nodes[2].disk.clone() };
        cluster.restart_with_disk(2, disk.clone());
        cluster.run_step();
        cluster.cut_links = [(1, 0)].into();
        cluster.nodes[0].is_paused = false;
        cluster.run_for(10_000);
        assert_eq!(cluster.nodes[2].disk, disk);
        assert!(!cluster.get_replica(2).get_status().is_voter);

        cluster.cut_links.clear();
        cluster.restart(1);
        cluster.wait_for_sync(1_000);
        assert!(cluster.checker.is_committed(position));
    }
}

#[test]
fn delayed_vote_and_a_later_boots_vote_do_not_promote_that_boot() {
    let mut cluster = Cluster::start(3);
    (0..3).for_each(|node| cluster.isolate(node));
    cluster.run_for(3_000);
    cluster.cut_links.clear();
    cluster.intercept_packet(0, 1, "body: VoteRequest");
    let delayed_vote = cluster.intercept_packet(2, 0, "body: Vote }");
    cluster.nodes[0].is_paused = true;
    cluster.cut_links.extend([(1, 0), (2, 0)]);
    cluster.wait_for_leader(1, 2_000);
    let position = cluster.commit(1, 1);

    cluster.crash(2);
    cluster.restart_with_disk(1, StoredLog::default());
    cluster.nodes[0].is_paused = false;
    cluster.run_step();
    cluster.cut_links.clear();
    cluster.run_for(250);
    cluster.deliver_packet(2, 0, delayed_vote);
    assert!(cluster.get_replica(0).get_leading_term().is_some());
    cluster.run_for(5_000);
    assert!(!cluster.get_replica(1).get_status().is_voter);

    cluster.restart(2);
    cluster.wait_for_sync(1_000);
    assert!(cluster.checker.is_committed(position));
}

#[test]
fn entries_of_an_earlier_term_commit_only_with_one_of_the_current_term() {
    let mut cluster = Cluster::start(3);
    (0..3).for_each(|node| cluster.isolate(node));
    // More than fits in flight, so followers acknowledge a part before they get the new term's entry.
    (0..20).for_each(|_| _ = cluster.append(0, LARGE_ENTRY_BYTES));
    cluster.run_for(3_000);
    cluster.cut_links.clear();
    cluster.wait_until(1_000, |cluster| cluster.get_replica(0).get_committed_index() > 1);
    assert_eq!(cluster.get_replica(0).get_committed_index(), 22);
}

#[test]
fn loss_of_both_disks_of_a_quorum_is_flagged() {
    let mut cluster = Cluster::start(3);
    cluster.isolate(2);
    let position = cluster.commit(0, 1);
    cluster.restart_with_disk(0, StoredLog::default());
    cluster.restart_with_disk(1, StoredLog::default());
    cluster.run_step();
    cluster.cut_links.clear();
    assert_eq!(cluster.wait_for_sync(2_000), 2);
    assert!(!cluster.checker.is_committed(position));
    assert_eq!(cluster.checker.recovery_count, 2);
}

#[test]
fn node_declared_lost_is_not_awaited_once_both_others_know() {
    let mut cluster = Cluster::start(3);
    let position = cluster.commit(0, 1);
    cluster.crash(2);
    cluster.replicas = vec![0, 1];
    cluster.restart(1);
    cluster.run_for(10_000);
    let waiting_on = cluster.get_replica(1).get_status().waiting_on.unwrap();
    assert_eq!(waiting_on, "node 0 to be configured with the node list [0, 1]");

    cluster.restart(0);
    cluster.wait_for_sync(1_000);
    assert!(cluster.checker.is_committed(position));
}

#[test]
fn either_node_restarts_with_an_empty_disk_while_the_third_is_down() {
    for is_silent in [false, true] {
        let mut cluster = Cluster::start(3);
        cluster.crash(2);
        cluster.run_for(50);
        if is_silent {
            cluster.run_for(61_000)
        } else {
            cluster.report_stopped(2)
        }
        for node in [1, 0, 0, 1] {
            let leader = cluster.wait_for_sync(1_000);
            cluster.commit(leader, 1);
            cluster.crash(node);
            cluster.run_for(5_000);
            cluster.restart_with_disk(node, StoredLog::default());
        }
        cluster.restart(2);
        let leader = cluster.wait_for_sync(2_000);
        cluster.crash(leader);
        cluster.wait_for_sync(2_000);
        assert_eq!((cluster.checker.lost_count, cluster.checker.recovery_count), (0, 1));
    }
}

#[test]
fn excluded_voter_does_not_replace_the_leader_that_relies_on_its_exclusion() {
    let mut cluster = Cluster::start(3);
    let backup = cluster.nodes[1].disk.clone();
    cluster.isolate(2);
    cluster.report_stopped(2);
    cluster.run_for(100);
    cluster.nodes[0].is_paused = true;
    cluster.cut_links = [(2, 0)].into();
    cluster.run_for(10_000);
    assert_eq!(cluster.checker.term_count, 1);

    cluster.crash(2);
    cluster.restart_with_disk(1, backup);
    cluster.nodes[0].is_paused = false;
    assert_eq!(cluster.wait_for_sync(3_000), 0);
}

#[test]
fn excluded_node_is_readmitted_while_the_disk_of_a_restarted_partner_hangs() {
    let mut cluster = Cluster::start(3);
    cluster.crash(2);
    cluster.run_for(50);
    cluster.report_stopped(2);
    cluster.commit(0, 1);
    cluster.run_for(100);
    cluster.nodes[1].is_disk_stalled = true;
    cluster.restart_with_disk(1, StoredLog::default());
    cluster.run_for(3_000);
    assert!(!cluster.get_replica(1).get_status().is_voter);

    cluster.restart(2);
    cluster.wait_for_leader(0, 5_000);
    cluster.commit(0, 1);
    assert_eq!((cluster.checker.lost_count, cluster.checker.recovery_count), (0, 1));
}

#[test]
fn node_proves_to_be_in_sync_only_with_a_new_message_and_a_current_disk() {
    for node in [0, 1] {
        let mut cluster = Cluster::start(3);
        let take_two_proofs = |cluster: &mut Cluster| {
            cluster.get_process(node).replica.take_sync_proof();
            cluster.run_for(250);
            assert_eq!(cluster.get_replica(node).get_status().waiting_on, None);
            cluster.get_process(node).replica.take_sync_proof()
        };
        cluster.run_for(250);
        assert!(take_two_proofs(&mut cluster));

        cluster.nodes[node].is_disk_stalled = true;
        cluster.commit(0, 1);
        cluster.run_for(250);
        assert!(!take_two_proofs(&mut cluster));
        cluster.nodes[node].is_disk_stalled = false;
        cluster.run_for(250);
        assert!(take_two_proofs(&mut cluster));

        cluster.isolate(node);
        cluster.run_for(20);
        assert!(!take_two_proofs(&mut cluster));
    }
}

#[test]
fn node_relies_on_the_exclusion_as_soon_as_a_snapshot_makes_it_a_voter() {
    let mut cluster = Cluster::start(3);
    (0..6).for_each(|_| _ = cluster.commit(0, LARGE_ENTRY_BYTES));
    cluster.crash(1);
    cluster.close_links(1);
    cluster.report_stopped(1);
    cluster.run_for(1_000);
    cluster.restart_with_disk(2, StoredLog::default());
    cluster.wait_until(2_000, |cluster| cluster.install_count > 0);
    // No heartbeat follows the snapshot.
    cluster.crash(0);
    cluster.wait_until(100, |cluster| cluster.get_replica(2).get_status().is_voter);
    cluster.restart(0);
    cluster.wait_until(5_000, |cluster| cluster.find_ready_leader().is_some());
}
