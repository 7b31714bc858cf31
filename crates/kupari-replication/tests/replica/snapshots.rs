//! Compaction, and followers that the leader's log cannot serve.

use kupari_replication::StoredLog;

use crate::checker::get_last_position;
use crate::cluster::{Cluster, LARGE_ENTRY_BYTES};

/// Returns a three-node member in which node 2 waits for a snapshot, and its request for one is held.
fn start_with_lagging_follower() -> Cluster {
    let mut cluster = Cluster::start(3);
    cluster.isolate(2);
    cluster.run_for(1_500);
    (0..8).for_each(|_| _ = cluster.commit(0, LARGE_ENTRY_BYTES));
    cluster.cut_links.clear();
    cluster.wait_until(1_000, |cluster| cluster.get_replica(2).needs_snapshot());
    cluster.held_links.insert((2, 0));
    cluster
}

#[test]
fn compaction_keeps_the_uncommitted_tail_and_survives_a_restart() {
    let mut cluster = Cluster::start(1);
    let applied = cluster.commit(0, 1_000);
    let position = cluster.append(0, 7);
    let process = cluster.get_process(0);
    assert_eq!(process.replica.get_log_bytes(), 1_000);
    let compacted = process.replica.begin_compaction();
    assert!(process.replica.finish_compaction(compacted, process.encode_state()));
    process.has_input = true;
    assert_eq!(process.replica.get_log_bytes(), 7);
    cluster.run_for(20);
    assert_eq!(cluster.nodes[0].disk.get_snapshot_index(), applied.index);

    cluster.restart(0);
    cluster.wait_for_sync(100);
    assert!(cluster.checker.is_committed(position));
}

#[test]
fn install_includes_the_uncommitted_tail() {
    let mut cluster = start_with_lagging_follower();
    cluster.nodes[1].is_disk_stalled = true;
    let position = cluster.append(0, 1);
    cluster.held_links.clear();
    cluster.wait_until(1_000, |cluster| cluster.nodes[2].disk.snapshot.is_some());
    assert_eq!(get_last_position(&cluster.nodes[2].disk), position);
    cluster.wait_until(20, |cluster| cluster.checker.is_committed(position));
}

#[test]
fn install_is_refused_by_a_later_boot_and_after_the_follower_moved_on() {
    for is_restarted in [false, true] {
        let mut cluster = start_with_lagging_follower();
        let process = cluster.get_process(0);
        assert!(process.replica.create_install(1, process.encode_state()).is_none());
        let install = process.replica.create_install(2, process.encode_state()).unwrap();
        assert!(cluster.get_replica(2).can_install(&install));

        cluster.held_links.clear();
        if is_restarted {
            cluster.restart(2);
            cluster.wait_until(1_000, |cluster| cluster.get_replica(2).needs_snapshot());
        } else {
            cluster.wait_for_sync(1_000);
        }
        assert!(!cluster.get_replica(2).can_install(&install));
    }
}

#[test]
fn delayed_install_never_moves_a_follower_backwards() {
    let mut cluster = start_with_lagging_follower();
    cluster.cut_links.insert((2, 0));
    let [before_acknowledged, installed, before_committed] = [(); 3].map(|()| {
        let process = cluster.get_process(0);
        let install = process.replica.create_install(2, process.encode_state()).unwrap();
        cluster.append(0, 1);
        install
    });
    cluster.run_for(1_500);
    // More than the leader retains for a follower that it has sent a snapshot.
    (0..120).for_each(|_| _ = cluster.commit(0, LARGE_ENTRY_BYTES));

    let now = cluster.get_time(2);
    let process = cluster.get_process(2);
    process.applied = installed.snapshot.position;
    process.replica.install(now, installed);
    cluster.run_for(300);
    let follower = cluster.get_replica(2);
    assert!(follower.needs_snapshot());
    assert!(!follower.can_install(&before_acknowledged));
    assert!(!follower.can_install(&before_committed));
}

#[test]
fn leader_retains_the_entries_added_during_a_slow_transfer() {
    let mut cluster = start_with_lagging_follower();
    cluster.held_links.clear();
    cluster.run_step();
    // The install is now in flight.
    cluster.held_links.insert((0, 2));
    (0..20).for_each(|_| _ = cluster.commit(0, LARGE_ENTRY_BYTES));
    cluster.held_links.clear();
    cluster.wait_for_sync(1_000);
    assert_eq!(cluster.install_count, 1);
}

#[test]
fn leader_retains_the_entries_added_while_a_transfer_is_stalled() {
    let mut cluster = start_with_lagging_follower();
    cluster.held_links.clear();
    cluster.run_step();
    cluster.held_links.extend([(0, 2), (2, 0)]);
    cluster.run_for(2_500);
    (0..20).for_each(|_| _ = cluster.commit(0, LARGE_ENTRY_BYTES));
    cluster.held_links.clear();
    cluster.wait_for_sync(1_000);
    assert_eq!(cluster.install_count, 1);
}

/// Holds `links` for `duration_ms`, while each recipient gets parts of a large message.
fn run_partial_transfer(cluster: &mut Cluster, links: &[(usize, usize)], duration_ms: u64) {
    cluster.held_links.extend(links);
    for _ in 0..duration_ms / 100 {
        cluster.run_for(100);
        for &(from, to) in links {
            let now = cluster.get_time(to);
            let process = cluster.get_process(to);
            process.has_input |= process.replica.handle_partial_message(now, from as u8);
        }
    }
}

#[test]
fn large_message_on_a_slow_link_causes_no_timeout_in_either_direction() {
    for link in [(0, 1), (1, 0)] {
        let mut cluster = Cluster::start(2);
        let position = cluster.append(0, LARGE_ENTRY_BYTES);
        run_partial_transfer(&mut cluster, &[link], 3_000);
        cluster.held_links.clear();
        cluster.wait_until(100, |cluster| cluster.checker.is_committed(position));
        assert_eq!(cluster.checker.term_count, 1);
    }
}

#[test]
fn large_message_delays_writes_for_a_bounded_time() {
    for (node_count, links) in [(2, &[(0, 1)][..]), (2, &[(1, 0)]), (3, &[(0, 1), (0, 2)])] {
        let mut cluster = Cluster::start(node_count);
        cluster.append(0, LARGE_ENTRY_BYTES);
        run_partial_transfer(&mut cluster, links, 4_500);
        assert_eq!(cluster.checker.term_count, 2);
        cluster.commit(cluster.iter_leaders().last().unwrap(), 1);
    }
}

#[test]
fn follower_keeps_its_leader_throughout_a_slow_snapshot_transfer() {
    let mut cluster = start_with_lagging_follower();
    run_partial_transfer(&mut cluster, &[(0, 2)], 10_000);
    assert!(cluster.get_replica(2).needs_snapshot());
}

#[test]
fn disk_from_an_abandoned_timeline_is_replaced() {
    let mut cluster = Cluster::start(3);
    let abandoned = cluster.commit(0, 1);
    cluster.commit(0, 1);
    cluster.run_for(20);
    let backup = cluster.nodes[2].disk.clone();
    assert_eq!(backup.committed_index, abandoned.index);
    (0..3).for_each(|node| cluster.restart_with_disk(node, StoredLog::default()));
    let leader = cluster.wait_for_sync(2_000);
    let position = cluster.commit(leader, 1);

    cluster.restart_with_disk(2, backup);
    cluster.wait_for_sync(2_000);
    assert_eq!(get_last_position(&cluster.nodes[2].disk), position);
    assert_eq!(cluster.reset_count, 1);
}

#[test]
fn follower_that_committed_beyond_a_rolled_back_leader_rejoins() {
    let mut cluster = Cluster::start(2);
    cluster.crash(1);
    cluster.run_for(100);
    cluster.report_stopped(1);
    let mut commit_and_copy_disk = || {
        (0..3).for_each(|_| _ = cluster.commit(0, 1));
        cluster.nodes[0].disk.clone()
    };
    let (older_disk, newer_disk) = (commit_and_copy_disk(), commit_and_copy_disk());
    cluster.crash(0);
    cluster.run_for(100);
    cluster.restart_with_disk(0, older_disk);
    cluster.restart_with_disk(1, newer_disk);
    // Node 0 resumes without a vote, and its first heartbeat matches below what node 1 has committed.
    cluster.held_links.insert((0, 1));
    cluster.wait_for_leader(0, 10_000);
    cluster.held_links.clear();
    assert_eq!(cluster.wait_for_sync(10_000), 0);
}
