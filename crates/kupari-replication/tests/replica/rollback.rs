//! Which recoveries are rollbacks, which log they continue, and nodes that are declared lost.

use kupari_replication::{Payload, StoredLog};

use crate::cluster::{BLOCK_MS, Cluster};
use crate::witnesses::Availability;

pub fn has_reported_rollback(cluster: &Cluster, node: usize) -> bool {
    let mut entries = cluster.nodes[node].disk.entries.iter();
    entries.any(|entry| matches!(entry.payload, Payload::BeginTerm { is_restored: true, .. }))
}

#[test]
fn loss_of_one_disk_is_no_rollback_if_the_third_node_failed_before_its_first_write() {
    let mut cluster = Cluster::new(3, 0);
    cluster.nodes[2].is_disk_stalled = true;
    cluster.wait_for_leader(0, 1_000);
    cluster.crash(2);
    cluster.run_for(100);
    cluster.close_links(2);
    let position = cluster.commit(0, 1);
    cluster.run_for(100);

    cluster.nodes[2].is_disk_stalled = false;
    [0, 2].into_iter().for_each(|node| cluster.restart_with_disk(node, StoredLog::default()));
    let leader = cluster.wait_for_sync(5_000);
    assert!(cluster.checker.is_committed(position) && !has_reported_rollback(&cluster, leader));
}

/// The copy is the only disk, whether or not the member has continued. So a rule that reported no
/// rollback for the disk from which it was taken would hide this one.
#[test]
fn copy_from_before_the_third_disk_was_filled_is_a_rollback_beside_two_empty_disks() {
    let mut cluster = Cluster::new(3, 0);
    cluster.nodes[2].is_disk_stalled = true;
    cluster.wait_for_leader(0, 1_000);
    stop_node(&mut cluster, 2);
    cluster.commit(0, 1);
    cluster.run_for(100);
    let copy = cluster.nodes[1].disk.clone();

    cluster.nodes[2].is_disk_stalled = false;
    cluster.restart_with_disk(2, StoredLog::default());
    let leader = cluster.wait_for_sync(5_000);
    cluster.commit(leader, 1);

    (0..3).for_each(|node| cluster.crash(node));
    cluster.restart_with_disk(1, copy);
    let leader = recover_member(&mut cluster, &[Empty, Intact, Empty], &StoredLog::default());
    assert!(has_reported_rollback(&cluster, leader));
}

#[test]
fn loss_of_either_disk_is_no_rollback_at_any_step_of_an_excluded_nodes_refill() {
    for (lost_node, step_count) in (0..2).flat_map(|node| (0..40).map(move |step| (node, step))) {
        let mut cluster = Cluster::start(3);
        stop_node(&mut cluster, 2);
        let position = cluster.commit(0, 1);
        cluster.run_for(100);

        cluster.nodes[2].extra_write_ms = 50;
        cluster.restart_with_disk(2, StoredLog::default());
        (0..step_count).for_each(|_| cluster.run_step());
        cluster.crash(lost_node);
        cluster.run_for(50);
        cluster.restart_with_disk(lost_node, StoredLog::default());
        let leader = cluster.wait_for_sync(5_000);
        let case = format!("node {lost_node}, {step_count} steps");
        assert!(cluster.checker.is_committed(position), "{case}");
        assert!(!has_reported_rollback(&cluster, leader), "{case}");
    }
}

#[test]
fn claimant_that_has_discarded_its_uncommitted_entries_reports_no_rollback() {
    let mut cluster = Cluster::start(2);
    let position = cluster.commit(0, 1);
    cluster.run_for(100);
    cluster.isolate(1);
    cluster.append(0, 1);
    cluster.wait_until(2_000, |cluster| !cluster.witnesses.get_highest_record().is_shared);
    // The former leader does this when it hears of a sibling's entries before its claim is complete.
    cluster.nodes[0].disk.entries.truncate(position.index as usize);

    cluster.cut_links.clear();
    let leader = recover_member(&mut cluster, &[Intact; 2], &StoredLog::default());
    assert!(cluster.checker.is_committed(position) && !has_reported_rollback(&cluster, leader));
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Disk {
    Intact,
    Empty,
    Restored,
    DeclaredLost,
}
use Disk::{DeclaredLost, Empty, Intact, Restored};

/// Returns a member whose logs all show a commit, and a backup of its leader, node 0.
fn start_with_backup(node_count: usize) -> (Cluster, StoredLog) {
    let mut cluster = Cluster::start(node_count);
    cluster.commit(0, 1);
    cluster.wait_for_sync(1_000);
    let backup = cluster.nodes[0].disk.clone();
    cluster.commit(0, 1);
    cluster.wait_for_sync(1_000);
    (cluster, backup)
}

fn stop_node(cluster: &mut Cluster, node: usize) {
    cluster.crash(node);
    cluster.run_for(100);
    cluster.report_stopped(node);
}

fn restore_node(cluster: &mut Cluster, node: usize, backup: &StoredLog) {
    cluster.restart_with_disk(node, backup.clone());
    cluster.get_process(node).replica.note_restored_log();
}

/// Restarts the member with `disks`, and returns its leader.
fn recover_member(cluster: &mut Cluster, disks: &[Disk], backup: &StoredLog) -> usize {
    (0..disks.len()).for_each(|node| cluster.crash(node));
    cluster.run_for(100);
    let replicas = (0..).zip(disks).filter(|(_, disk)| **disk != DeclaredLost);
    cluster.replicas = replicas.map(|(replica, _)| replica).collect();
    for (node, disk) in disks.iter().enumerate() {
        match disk {
            Intact => cluster.restart(node),
            Empty => cluster.restart_with_disk(node, StoredLog::default()),
            Restored => restore_node(cluster, node, backup),
            DeclaredLost => cluster.checker.record_disk_replacement(node, &StoredLog::default()),
        }
    }
    cluster.wait_for_sync(5_000)
}

#[test]
fn recovery_is_a_rollback_exactly_if_a_write_quorum_has_no_intact_log() {
    for (node_count, is_last_node_stale) in [(2, false), (2, true), (3, false), (3, true)] {
        for combination in 0..4_usize.pow(node_count as u32) {
            let get_disk =
                |node| [Intact, Empty, Restored, DeclaredLost][combination >> (2 * node) & 3];
            let disks: Vec<_> = (0..node_count).map(get_disk).collect();
            if !disks.contains(&Intact) && !disks.contains(&Restored) {
                // Only the member's chain tells this from a first start.
                continue;
            }
            let (mut cluster, backup) = start_with_backup(node_count);
            if is_last_node_stale {
                stop_node(&mut cluster, node_count - 1);
            }
            let position = cluster.commit(0, 1);
            let leader = recover_member(&mut cluster, &disks, &backup);
            let expected = match (node_count, is_last_node_stale) {
                (2, true) => disks[0] != Intact,
                _ => disks.iter().filter(|&&disk| disk != Intact).count() >= 2,
            };
            let case = format!("{disks:?}, is_last_node_stale: {is_last_node_stale}");
            assert_eq!(has_reported_rollback(&cluster, leader), expected, "{case}");
            assert!(expected || cluster.checker.is_committed(position), "{case}");
        }
    }
}

#[test]
fn losing_and_replacing_one_node_at_a_time_is_no_rollback() {
    let (mut cluster, backup) = start_with_backup(3);
    for disks in [
        [Intact, Intact, DeclaredLost],
        [DeclaredLost, Intact, DeclaredLost],
        [DeclaredLost, Intact, DeclaredLost],
        [Empty, Intact, Empty],
        [Intact; 3],
    ] {
        let leader = recover_member(&mut cluster, &disks, &backup);
        cluster.commit(leader, 1);
        cluster.run_for(2 * BLOCK_MS);
        assert!(!has_reported_rollback(&cluster, leader), "{disks:?}");
    }
}

#[test]
fn power_loss_during_the_first_start_is_no_rollback() {
    for (node_count, step_count) in (1..=3).flat_map(|count| (0..60).map(move |step| (count, step)))
    {
        let mut cluster = Cluster::new(node_count, 0);
        cluster.nodes[1..].iter_mut().for_each(|node| node.extra_write_ms = 20);
        (0..step_count).for_each(|_| cluster.run_step());
        let leader = recover_member(&mut cluster, &vec![Intact; node_count], &StoredLog::default());
        assert!(!has_reported_rollback(&cluster, leader), "{node_count} nodes, {step_count} steps");
    }
}

#[test]
fn disk_is_intact_only_after_its_refill_or_with_a_durable_report() {
    let (mut cluster, backup) = start_with_backup(3);
    cluster.nodes[1].is_disk_stalled = true;
    cluster.restart_with_disk(1, StoredLog::default());
    cluster.wait_until(1_000, |cluster| cluster.get_replica(1).get_last_index() > 0);
    assert!(cluster.get_replica(1).is_log_restored());
    cluster.nodes[1].is_disk_stalled = false;
    cluster.wait_for_sync(1_000);
    assert!(cluster.get_replica(1).is_disk_intact());

    (0..3).for_each(|node| restore_node(&mut cluster, node, &backup));
    cluster.nodes[0].is_disk_stalled = true;
    cluster.wait_until(1_000, |cluster| cluster.iter_leaders().eq([0]));
    assert!(!cluster.get_replica(0).is_disk_intact());
    cluster.nodes[0].is_disk_stalled = false;
    cluster.wait_for_sync(1_000);
    assert!(cluster.get_replica(0).is_disk_intact());
}

#[test]
fn backup_with_a_higher_ballot_does_not_replace_two_intact_logs() {
    let (mut cluster, backup) = start_with_backup(3);
    cluster.nodes[0].clock_offset_ms = 3_600_000;
    recover_member(&mut cluster, &[Intact; 3], &backup);
    let abandoned_backup = cluster.nodes[2].disk.clone();
    cluster.nodes[0].clock_offset_ms = 0;
    let leader = recover_member(&mut cluster, &[Empty; 3], &backup);
    let position = cluster.commit(leader, 1);

    let leader = recover_member(&mut cluster, &[Intact, Intact, Restored], &abandoned_backup);
    assert!(cluster.checker.is_committed(position));
    assert!(!has_reported_rollback(&cluster, leader));
}

#[test]
fn restored_log_that_an_obsolete_record_names_waits_for_its_sibling() {
    let (mut cluster, backup) = start_with_backup(3);
    assert_eq!(recover_member(&mut cluster, &[Intact, Intact, DeclaredLost], &backup), 0);
    stop_node(&mut cluster, 1);
    cluster.commit(0, 1);
    let backup = cluster.nodes[0].disk.clone();
    let leader = recover_member(&mut cluster, &[Intact, Intact, Empty], &backup);
    let position = cluster.commit(leader, 1);

    (0..3).for_each(|node| cluster.crash(node));
    cluster.replicas = vec![0, 1];
    restore_node(&mut cluster, 0, &backup);
    cluster.run_for(10_000);
    assert!(!cluster.get_replica(0).is_standby());
    cluster.restart(1);
    assert_eq!(cluster.wait_for_sync(5_000), 1);
    assert!(cluster.checker.is_committed(position));
}

#[test]
fn restarted_sole_survivor_claims_only_if_another_node_has_since() {
    let (mut cluster, backup) = start_with_backup(2);
    recover_member(&mut cluster, &[Intact, DeclaredLost], &backup);
    cluster.witnesses.availability = Availability::Unavailable;
    recover_member(&mut cluster, &[Intact, DeclaredLost], &backup);
    assert!(!has_reported_rollback(&cluster, 0));

    cluster.witnesses.availability = Availability::Complete;
    recover_member(&mut cluster, &[DeclaredLost, Intact], &backup);
    cluster.run_for(2 * BLOCK_MS);
    cluster.ledger.is_down = true;
    recover_member(&mut cluster, &[Intact, DeclaredLost], &backup);
    cluster.ledger.is_down = false;
    cluster.wait_until(BLOCK_MS, |cluster| has_reported_rollback(cluster, 0));
}

#[test]
fn sole_survivor_deposes_running_nodes_that_are_declared_lost() {
    for node_count in [2, 3] {
        let (mut cluster, _) = start_with_backup(node_count);
        let survivor = node_count - 1;
        stop_node(&mut cluster, survivor);
        cluster.commit(0, 1);
        for node in 0..survivor {
            cluster.nodes[node].is_paused = true;
            cluster.checker.record_disk_replacement(node, &StoredLog::default());
        }
        cluster.replicas = vec![survivor as u8];
        cluster.restart(survivor);
        cluster.run_for(2 * BLOCK_MS);
        cluster.nodes.iter_mut().for_each(|node| node.is_paused = false);
        for _ in 0..100 {
            cluster.run_for(200);
            assert_eq!(Vec::from_iter(cluster.iter_leaders()), [survivor]);
        }
        assert!(has_reported_rollback(&cluster, survivor));
    }
}

/// Starts the only node of a member with one address from `disk`.
fn start_single_address(cluster: &mut Cluster, disk: StoredLog, former_replica: usize) {
    cluster.replicas = vec![0];
    cluster.restart_with_disk(0, disk);
    let replica = &mut cluster.get_process(0).replica;
    replica.set_lost_replica_count(0);
    replica.note_former_replica(Some(former_replica as u8));
}

#[test]
fn removal_of_an_address_is_a_rollback_exactly_if_the_removed_node_wrote_alone() {
    for sole_writer in [None, Some(0), Some(1)] {
        for (kept_node, is_interrupted) in [(0, false), (0, true), (1, false), (1, true)] {
            let (mut cluster, _) = start_with_backup(2);
            if let Some(node) = sole_writer {
                // The sibling has entries of the sole writer's ballot, but not the last one.
                stop_node(&mut cluster, 1 - node);
                cluster.wait_until(10_000, |cluster| cluster.get_replica(node).is_sole_writer());
                cluster.commit(node, 1);
                cluster.nodes[1 - node].disk = cluster.nodes[node].disk.clone();
                cluster.commit(node, 1);
            }
            (0..2).for_each(|node| cluster.crash(node));
            let disk = cluster.nodes[kept_node].disk.clone();
            cluster.checker.record_disk_replacement(1, &StoredLog::default());
            if is_interrupted {
                let record = cluster.witnesses.get_highest_record();
                start_single_address(&mut cluster, disk.clone(), kept_node);
                cluster
                    .wait_until(1_000, |cluster| cluster.witnesses.get_highest_record() > record);
            }
            start_single_address(&mut cluster, disk, kept_node);
            cluster.wait_for_leader(0, 1_000);
            let expected = sole_writer == Some(1 - kept_node);
            let case = format!("{sole_writer:?}, {kept_node}, is_interrupted: {is_interrupted}");
            assert_eq!(has_reported_rollback(&cluster, 0), expected, "{case}");

            cluster.commit(0, 1);
            let leader = recover_member(&mut cluster, &[Intact, Empty], &StoredLog::default());
            assert_eq!(has_reported_rollback(&cluster, leader), expected, "{case}");
        }
    }
}

#[test]
fn sole_survivors_log_is_no_rollback_for_the_only_address_unless_another_node_copied_it() {
    for former_replica in [0, 1] {
        let (mut cluster, backup) = start_with_backup(2);
        recover_member(&mut cluster, &[DeclaredLost, Intact], &backup);
        cluster.commit(1, 1);
        cluster.crash(1);
        let disk = cluster.nodes[1].disk.clone();
        start_single_address(&mut cluster, disk, former_replica);
        cluster.wait_for_leader(0, 1_000);
        assert_eq!(has_reported_rollback(&cluster, 0), former_replica == 0);
    }
}

#[test]
fn requeue_of_a_stopped_sibling_does_not_stay_pending() {
    for is_stop_reported in [true, false] {
        let mut cluster = Cluster::start(3);
        let leader = cluster.wait_for_sync(1_000);
        let follower = (leader + 1) % 3;
        let start_requeue = |cluster: &mut Cluster| {
            cluster.get_process(follower).replica.set_requeueing(true);
            cluster.wait_until(1_000, |cluster| cluster.get_replica(leader).is_requeue_pending());
        };
        start_requeue(&mut cluster);
        cluster.run_for(120_000);
        cluster.crash(follower);
        if is_stop_reported {
            cluster.report_stopped(follower);
        }
        cluster.run_for(30_000);
        assert!(cluster.get_replica(leader).is_requeue_pending(), "the sibling may be restarting");
        cluster.run_for(30_100);
        assert!(
            !cluster.get_replica(leader).is_requeue_pending(),
            "the leader still waits for the requeue of a stopped sibling"
        );
        cluster.restart(follower);
        start_requeue(&mut cluster);
    }
}

#[test]
fn only_address_waits_while_the_removed_node_has_the_only_complete_log() {
    let (mut cluster, _) = start_with_backup(2);
    stop_node(&mut cluster, 0);
    cluster.wait_until(10_000, |cluster| cluster.get_replica(1).is_sole_writer());
    let position = cluster.commit(1, 1);
    (0..2).for_each(|node| cluster.crash(node));
    let disks = [0, 1].map(|node| cluster.nodes[node].disk.clone());
    for (kept_node, disk) in disks.into_iter().enumerate() {
        start_single_address(&mut cluster, disk, kept_node);
        cluster.get_process(0).replica.wait_for_removed_writer();
        cluster.run_for(10_000);
        assert_eq!(cluster.iter_leaders().count(), kept_node);
    }
    assert!(cluster.checker.is_committed(position) && !has_reported_rollback(&cluster, 0));
}

#[test]
fn removed_node_does_not_take_over_but_a_listed_one_does() {
    for stopped_node in [0, 1] {
        let (mut cluster, _) = start_with_backup(2);
        for node in 0..2 {
            cluster.get_process(node).replica.set_published_node_count(Some(1), true);
        }
        stop_node(&mut cluster, stopped_node);
        cluster.run_for(20_000);
        assert_eq!(cluster.get_replica(1 - stopped_node).is_sole_writer(), stopped_node == 1);
    }
}

#[test]
fn single_node_that_learns_of_siblings_late_stops_with_a_restored_log() {
    for has_agreed_earlier in [false, true] {
        let mut cluster = Cluster::start(1);
        cluster.commit(0, 1);
        let replica = &mut cluster.get_process(0).replica;
        replica.set_published_node_count(None, has_agreed_earlier);
        replica.set_published_node_count(Some(2), true);
        cluster.run_for(10_000);
        assert_eq!(cluster.iter_leaders().count(), usize::from(has_agreed_earlier));
        assert_eq!(cluster.get_replica(0).is_log_restored(), !has_agreed_earlier);
    }
}

#[test]
fn only_address_with_an_empty_disk_waits_exactly_if_the_register_is_a_pairs() {
    for has_run_alone in [false, true] {
        let (mut cluster, _) = start_with_backup(2);
        (0..2).for_each(|node| cluster.crash(node));
        if has_run_alone {
            let disk = cluster.nodes[0].disk.clone();
            start_single_address(&mut cluster, disk, 0);
            cluster.wait_for_leader(0, 1_000);
            cluster.checker.record_disk_replacement(1, &StoredLog::default());
        }
        start_single_address(&mut cluster, StoredLog::default(), 0);
        cluster.get_process(0).replica.note_former_replica(None);
        cluster.get_process(0).replica.wait_for_removed_writer();
        cluster.run_for(10_000);
        assert_eq!(cluster.iter_leaders().count(), usize::from(has_run_alone));
    }
}
