//! A member with two nodes. Node 0 leads at first, and the first boot is one recovery.

use kupari_replication::StoredLog;
use kupari_types::ledger::NodeSet;

use crate::cluster::{BLOCK_MS, Cluster, LARGE_ENTRY_BYTES};

/// Returns a pair in which node 0 has crashed and node 1 writes alone.
fn start_after_takeover() -> Cluster {
    let mut cluster = Cluster::start(2);
    cluster.crash(0);
    cluster.close_links(0);
    cluster.wait_for_leader(1, BLOCK_MS + 100);
    cluster
}

#[test]
fn survivor_takes_over_in_one_block_and_readmits_its_sibling() {
    let mut cluster = start_after_takeover();
    assert!(cluster.get_replica(1).get_status().is_sole_writer);
    let position = cluster.commit(1, 1);

    cluster.restart_with_disk(0, StoredLog::default());
    assert_eq!(cluster.wait_for_sync(1_000), 1);
    assert!(!cluster.get_replica(1).get_status().is_sole_writer);
    cluster.run_for(BLOCK_MS);
    assert_eq!(cluster.ledger.node_set, NodeSet { version: 2, sole_writer: None });
    assert!(cluster.checker.is_committed(position));
    assert_eq!(cluster.checker.recovery_count, 1);
}

#[test]
fn partition_lets_exactly_one_node_continue() {
    let mut cluster = Cluster::start(2);
    cluster.isolate(0);
    cluster.run_for(3 * BLOCK_MS);
    assert_eq!(cluster.ledger.node_set.version, 1);
    let sole_writer = usize::from(cluster.ledger.node_set.sole_writer.unwrap().replica);
    assert_eq!(cluster.iter_leaders().collect::<Vec<_>>(), [sole_writer]);
    assert!(!cluster.get_replica(1 - sole_writer).get_status().is_voter);
}

#[test]
fn nothing_commits_alone_without_the_ledger() {
    let mut cluster = Cluster::start(2);
    cluster.ledger.is_down = true;
    cluster.commit(0, 1);
    cluster.crash(1);
    let position = cluster.append(0, 1);
    cluster.run_for(30_000);
    assert!(!cluster.checker.is_committed(position));
    assert!(cluster.get_replica(0).get_status().waiting_on.unwrap().starts_with("the ledger"));

    cluster.ledger.is_down = false;
    cluster.wait_for_leader(0, BLOCK_MS + 100);
    assert!(cluster.checker.is_committed(position));
}

#[test]
fn quick_restart_of_either_node_needs_neither_a_block_nor_a_recovery() {
    let mut cluster = Cluster::start(2);
    for node in [1, 0] {
        cluster.restart(node);
        cluster.wait_for_sync(700);
    }
    assert_eq!((cluster.checker.recovery_count, cluster.ledger.node_set.version), (1, 0));
}

#[test]
fn restart_while_the_ledger_is_down_falls_back_to_a_recovery() {
    let mut cluster = Cluster::start(2);
    cluster.ledger.is_down = true;
    cluster.restart(1);
    let leader = cluster.wait_for_sync(6_000);
    cluster.commit(leader, 1);
    assert_eq!(cluster.checker.recovery_count, 2);
}

#[test]
fn deposed_leader_does_not_promote_the_node_that_took_over() {
    let mut cluster = Cluster::start(2);
    let backup = cluster.nodes[1].disk.clone();
    cluster.nodes[0].is_paused = true;
    cluster.wait_for_leader(1, 3 * BLOCK_MS);
    cluster.isolate(0);
    cluster.commit(1, 1);

    cluster.ledger.is_down = true;
    cluster.restart_with_disk(1, backup);
    cluster.nodes[0].is_paused = false;
    cluster.run_step();
    cluster.cut_links.clear();
    let position = cluster.append(0, 1);
    cluster.run_for(1_500);
    assert!(!cluster.checker.is_committed(position));

    cluster.wait_for_sync(6_000);
    assert_eq!((cluster.checker.lost_count, cluster.checker.recovery_count), (2, 2));
}

#[test]
fn sibling_that_dies_while_rejoining_costs_a_new_version() {
    let mut cluster = start_after_takeover();
    cluster.nodes[1].is_ledger_cut = true;
    cluster.restart(0);
    cluster.wait_for_sync(1_000);
    cluster.crash(0);
    let position = cluster.append(1, 1);
    cluster.run_for(10_000);
    assert!(!cluster.checker.is_committed(position));

    cluster.nodes[1].is_ledger_cut = false;
    cluster.wait_for_leader(1, BLOCK_MS + 100);
    assert_eq!(cluster.ledger.node_set.version, 2);
}

#[test]
fn rejoined_sibling_takes_over_before_the_ledger_names_both() {
    let mut cluster = start_after_takeover();
    cluster.nodes[1].is_ledger_cut = true;
    cluster.restart(0);
    cluster.wait_for_sync(1_000);
    let position = cluster.commit(1, 1);
    cluster.crash(1);
    cluster.wait_for_leader(0, 2 * BLOCK_MS);
    assert!(cluster.checker.is_committed(position));
    assert_eq!(cluster.checker.recovery_count, 1);
}

#[test]
fn sole_writer_restarts_alone_with_a_recovery() {
    let mut cluster = start_after_takeover();
    let position = cluster.commit(1, 1);
    cluster.restart(1);
    cluster.wait_for_leader(1, 3_000 + 2 * BLOCK_MS);
    assert!(cluster.checker.is_committed(position));
    assert_eq!(cluster.checker.recovery_count, 2);
}

#[test]
fn neither_an_empty_sole_writer_nor_the_excluded_node_starts_alone() {
    for node in [0, 1] {
        let mut cluster = start_after_takeover();
        cluster.crash(1);
        let disk = if node == 1 { StoredLog::default() } else { cluster.nodes[0].disk.clone() };
        cluster.restart_with_disk(node, disk);
        cluster.run_for(30_000);
        assert_eq!((cluster.iter_leaders().count(), cluster.ledger.node_set.version), (0, 1));
    }
}

#[test]
fn sole_writer_does_not_rebind_with_a_disk_from_before_the_takeover() {
    let mut cluster = Cluster::start(2);
    let old_disk = cluster.nodes[1].disk.clone();
    cluster.commit(0, 1);
    cluster.crash(0);
    cluster.wait_for_leader(1, 3_000 + 2 * BLOCK_MS);
    cluster.restart_with_disk(1, old_disk);
    cluster.run_for(30_000);
    assert_eq!((cluster.iter_leaders().count(), cluster.ledger.node_set.version), (0, 1));
}

#[test]
fn sole_writer_does_not_rebind_with_a_partial_copy_of_its_siblings_log() {
    let mut cluster = start_after_takeover();
    cluster.nodes[1].is_ledger_cut = true;
    cluster.restart(0);
    cluster.wait_for_sync(1_000);
    (0..3).for_each(|_| _ = cluster.commit(1, LARGE_ENTRY_BYTES));

    cluster.restart_with_disk(1, StoredLog::default());
    cluster.nodes[1].is_ledger_cut = false;
    cluster.nodes[1].is_disk_stalled = true;
    cluster.wait_until(2_000, |cluster| cluster.get_replica(1).get_last_index() > 0);
    cluster.crash(0);
    cluster.close_links(0);
    cluster.nodes[1].is_disk_stalled = false;
    cluster.run_for(30_000);
    assert_eq!(cluster.iter_leaders().count(), 0);
}

#[test]
fn leader_takes_over_while_its_sibling_catches_up_slowly() {
    let mut cluster = Cluster::start(2);
    cluster.restart_with_disk(1, StoredLog::default());
    cluster.nodes[1].is_disk_stalled = true;
    let position = cluster.append(0, 1);
    cluster.wait_until(3_000 + 2 * BLOCK_MS, |cluster| cluster.checker.is_committed(position));

    cluster.nodes[1].is_disk_stalled = false;
    cluster.wait_for_sync(1_000);
    assert_eq!(cluster.checker.recovery_count, 1);
}

#[test]
fn node_with_unsynced_sole_writer_writes_does_not_take_the_node_set_from_their_only_disk() {
    let mut cluster = start_after_takeover();
    cluster.commit(1, 1);
    cluster.restart(0);
    cluster.nodes[0].is_disk_stalled = true;
    cluster.run_for(500);
    assert_eq!(cluster.get_replica(0).get_last_index(), cluster.get_replica(1).get_last_index());

    // The logs are equally long, so node 0 would win the recovery election.
    cluster.restart(1);
    cluster.run_for(1_000);
    cluster.crash(1);
    cluster.close_links(1);
    cluster.run_for(2 * BLOCK_MS);
    assert_eq!(cluster.ledger.node_set.sole_writer.map(|sole_writer| sole_writer.replica), Some(1));
}
