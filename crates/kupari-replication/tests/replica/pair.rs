//! A member with two nodes. Node 0 leads at first, and the first boot is one recovery.

use kupari_replication::{StoredLog, WitnessRequest};

use crate::cluster::{BLOCK_MS, Cluster, LARGE_ENTRY_BYTES};
use crate::rollback::has_reported_rollback;
use crate::witnesses::Availability;

/// Returns a pair in which node 0 has crashed and node 1 writes alone. Its ledger is down.
fn start_after_takeover() -> Cluster {
    let mut cluster = Cluster::start(2);
    cluster.ledger.is_down = true;
    fail_over(&mut cluster, 0, 100);
    cluster
}

/// Ends the process of `node`, and waits until its sibling, which has a client, writes alone.
#[track_caller]
fn fail_over(cluster: &mut Cluster, node: usize, timeout_ms: u64) {
    cluster.crash(node);
    cluster.close_links(node);
    let survivor = &mut cluster.get_process(1 - node).replica;
    survivor.note_demand();
    survivor.request_round();
    cluster.wait_until(timeout_ms, |cluster| cluster.get_replica(1 - node).is_sole_writer());
    cluster.wait_for_leader(1 - node, 50);
}

#[track_caller]
fn assert_stays_leaderless(cluster: &mut Cluster) {
    cluster.ledger.is_down = false;
    cluster.run_for(30_000);
    assert_eq!(cluster.iter_leaders().count(), 0);
}

#[test]
fn survivor_takes_over_and_readmits_its_sibling_without_the_ledger() {
    let mut cluster = start_after_takeover();
    let position = cluster.commit(1, 1);

    cluster.restart_with_disk(0, StoredLog::default());
    assert_eq!(cluster.wait_for_sync(1_000), 1);
    assert!(!cluster.get_replica(1).get_status().is_sole_writer);
    assert!(cluster.witnesses.get_highest_record().is_shared);
    assert!(cluster.checker.is_committed(position));
    assert_eq!(cluster.checker.recovery_count, 1);
}

#[test]
fn node_can_take_over_as_soon_as_it_is_ready() {
    let mut cluster = start_after_takeover();
    for node in [0, 1, 0] {
        let position = cluster.commit(1 - node, 1);
        cluster.restart(node);
        cluster.wait_until(1_000, |cluster| {
            cluster.get_replica(node).get_status().waiting_on.is_none()
        });
        fail_over(&mut cluster, 1 - node, 100);
        assert!(cluster.checker.is_committed(position));
    }
    assert_eq!(cluster.checker.recovery_count, 1);
}

#[test]
fn leader_is_the_sole_writer_until_its_sibling_has_what_it_committed_alone() {
    let mut cluster = start_after_takeover();
    cluster.nodes[0].extra_write_ms = 200;
    cluster.restart(0);
    let deadline_ms = cluster.now_ms + 3_000;
    while cluster.get_replica(1).is_sole_writer() && cluster.now_ms < deadline_ms {
        cluster.append(1, 1);
        cluster.run_step();
    }
    let (record, disk) = (cluster.witnesses.get_highest_record(), &cluster.nodes[0].disk);
    assert!(record.is_shared);
    assert!(disk.get_snapshot_index() + disk.entries.len() as u64 >= record.position.index);
}

#[test]
fn partition_in_either_or_both_directions_lets_exactly_one_node_continue() {
    for links in [&[(0, 1)][..], &[(1, 0)], &[(0, 1), (1, 0)]] {
        let mut cluster = Cluster::start(2);
        cluster.cut_links.extend(links);
        cluster.run_for(10_000);
        let record = cluster.witnesses.get_highest_record();
        let sole_writer = usize::from(record.get_sole_writer().unwrap());
        cluster.run_for(20_000);
        cluster.commit(sole_writer, 1);
        assert_eq!((cluster.iter_leaders().count(), cluster.checker.term_count), (1, 2));
        assert!(!cluster.get_replica(1 - sole_writer).get_status().is_voter);
    }
}

#[test]
fn brief_partition_of_an_idle_pair_leaves_either_node_able_to_continue() {
    for node in [0, 1] {
        let mut cluster = Cluster::start(2);
        cluster.isolate(0);
        cluster.run_for(3_000);
        fail_over(&mut cluster, node, 100);
    }
}

#[test]
fn partial_quorum_needs_the_ledger() {
    let mut cluster = Cluster::start(2);
    (cluster.witnesses.availability, cluster.ledger.is_down) = (Availability::Partial(0), true);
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
fn claim_stops_waiting_for_the_ledger_once_its_quorum_is_complete() {
    let mut cluster = Cluster::start(2);
    (cluster.witnesses.availability, cluster.ledger.is_down) = (Availability::Partial(0), true);
    cluster.crash(0);
    cluster.run_for(30_000);
    cluster.witnesses.availability = Availability::Complete;
    cluster.wait_for_leader(1, 400);
}

#[test]
fn voter_without_the_ledger_claims_through_its_restarted_sibling() {
    let mut cluster = Cluster::start(2);
    cluster.witnesses.availability = Availability::Partial(0);
    cluster.nodes[1].is_ledger_cut = true;
    cluster.restart(0);
    cluster.wait_for_sync(3 * BLOCK_MS);
    assert_eq!(cluster.checker.recovery_count, 1);
}

#[test]
fn takeover_is_not_relayed_for_a_sibling_that_cannot_receive_the_result() {
    let mut cluster = Cluster::start(2);
    cluster.witnesses.availability = Availability::Partial(0);
    cluster.nodes[1].is_ledger_cut = true;
    cluster.cut_links.insert((0, 1));
    cluster.run_for(1_300);
    cluster.get_process(1).replica.note_demand();
    cluster.wait_for_leader(0, 10 * BLOCK_MS);
    cluster.run_for(10 * BLOCK_MS);
    cluster.commit(0, 1);
}

#[test]
fn voter_without_the_ledger_withdraws_its_takeover_instead_of_relaying_it() {
    let mut cluster = Cluster::start(2);
    cluster.witnesses.availability = Availability::Partial(0);
    cluster.nodes[1].is_ledger_cut = true;
    cluster.cut_links.insert((0, 1));
    cluster.run_for(1_300);
    cluster.get_process(1).replica.note_demand();
    cluster.run_for(1_000);
    assert!(cluster.get_replica(1).get_status().waiting_on.unwrap().starts_with("the ledger"));

    cluster.cut_links.clear();
    cluster.run_for(700);
    cluster.isolate(0);
    cluster.run_for(10 * BLOCK_MS);
    cluster.wait_for_leader(0, 10 * BLOCK_MS);
    cluster.commit(0, 1);
}

#[test]
fn leader_without_the_ledger_claims_through_a_sibling_whose_disk_hangs() {
    let mut cluster = Cluster::start(2);
    cluster.witnesses.availability = Availability::Partial(0);
    (cluster.nodes[0].is_ledger_cut, cluster.nodes[1].is_disk_stalled) = (true, true);
    let position = cluster.append(0, 1);
    cluster.wait_until(5 * BLOCK_MS, |cluster| cluster.checker.is_committed(position));
}

#[test]
fn node_whose_log_lacks_a_header_continues_only_with_its_sibling() {
    for stale_node in [0, 1] {
        let (mut cluster, sole_writer) = (Cluster::start(2), 1 - stale_node);
        cluster.nodes[stale_node].is_paused = true;
        cluster.wait_until(10_000, |cluster| cluster.get_replica(sole_writer).is_sole_writer());
        let position = cluster.commit(sole_writer, 1);
        cluster.crash(sole_writer);
        cluster.isolate(sole_writer);
        cluster.witnesses = Default::default();
        cluster.nodes[stale_node].is_paused = false;
        assert!(cluster.get_process(stale_node).replica.note_incomplete_log(false));
        assert_stays_leaderless(&mut cluster);

        cluster.cut_links.clear();
        cluster.restart(sole_writer);
        assert_eq!(cluster.wait_for_sync(5_000), sole_writer);
        assert!(cluster.checker.is_committed(position));
        assert!(!has_reported_rollback(&cluster, sole_writer));
    }
}

#[test]
fn stale_voter_does_not_take_over_through_the_uplink_of_the_restarted_sole_writer() {
    let mut cluster = Cluster::start(2);
    cluster.nodes[1].is_paused = true;
    cluster.wait_until(10_000, |cluster| cluster.get_replica(0).is_sole_writer());
    let position = cluster.commit(0, 1);
    cluster.witnesses = Default::default();
    cluster.restart(0);
    (cluster.nodes[1].is_paused, cluster.nodes[1].is_uplink_cut) = (false, true);
    cluster.isolate(1);
    cluster.run_for(100);
    cluster.cut_links.clear();
    cluster.wait_for_sync(60_000);
    assert!(cluster.checker.is_committed(position) && cluster.checker.lost_count == 0);
}

#[test]
fn named_node_whose_log_lacks_a_header_resumes_only_if_its_disk_names_it_too() {
    for (was_sole_writer, is_own_entry) in [(false, true), (true, false), (true, true)] {
        let mut cluster = start_after_takeover();
        cluster.restart(1);
        let replica = &mut cluster.get_process(1).replica;
        if was_sole_writer {
            replica.note_former_sole_writer();
        }
        replica.note_incomplete_log(is_own_entry);
        cluster.run_for(10_000);
        assert_eq!(cluster.iter_leaders().count(), usize::from(was_sole_writer && is_own_entry));
    }
}

#[test]
fn sole_writer_resumes_without_its_record_only_if_its_disk_names_it() {
    let mut cluster = start_after_takeover();
    let position = cluster.commit(1, 1);
    cluster.witnesses = Default::default();
    cluster.restart(1);
    assert_stays_leaderless(&mut cluster);

    cluster.restart(1);
    cluster.get_process(1).replica.note_former_sole_writer();
    cluster.wait_for_leader(1, 2_000);
    assert!(cluster.checker.is_committed(position) && !has_reported_rollback(&cluster, 1));
}

/// Returns a pair that was partitioned during a ledger outage, and whose swaps the ledger has yet to execute.
fn start_after_withdrawal() -> (Cluster, [StoredLog; 2]) {
    let mut cluster = Cluster::start(2);
    (cluster.witnesses.availability, cluster.ledger.is_down) = (Availability::Partial(0), true);
    cluster.isolate(0);
    cluster.run_for(10_000);
    let disks = [0, 1].map(|node| cluster.nodes[node].disk.clone());
    cluster.cut_links.clear();
    let leader = cluster.wait_for_sync(1_000);
    cluster.commit(leader, 1);
    (cluster, disks)
}

#[test]
fn reunited_voters_continue_without_the_ledger_and_survive_their_late_swap() {
    let (mut cluster, _) = start_after_withdrawal();
    cluster.ledger.is_down = false;
    cluster.wait_until(BLOCK_MS, |cluster| cluster.ledger.swap_count > 0);
    cluster.run_step();
    cluster.wait_for_sync(3 * BLOCK_MS);
    assert_eq!((cluster.checker.lost_count, cluster.checker.recovery_count), (0, 1));
}

/// Returns a pair whose nodes have both withdrawn a takeover, and the node whose swap executes.
fn start_before_late_swap() -> (Cluster, usize) {
    let (mut cluster, _) = start_after_withdrawal();
    // The second write stores the committed index of the first on both disks.
    let leader = cluster.wait_for_sync(1_000);
    cluster.commit(leader, 1);
    let proposer = usize::from(cluster.ledger.transactions[0].1.owner);
    (cluster, proposer)
}

#[test]
fn sibling_replaces_the_failed_proposer_of_a_withdrawn_takeover() {
    let (mut cluster, proposer) = start_before_late_swap();
    cluster.crash(proposer);
    cluster.ledger.is_down = false;
    cluster.wait_until(BLOCK_MS, |cluster| cluster.ledger.swap_count > 0);
    assert_eq!(cluster.ledger.record.get_sole_writer(), Some(proposer as u8));
    cluster.run_step();
    cluster.wait_for_leader(1 - proposer, 5 * BLOCK_MS);
    cluster.commit(1 - proposer, 1);
    assert_eq!((cluster.checker.lost_count, cluster.checker.recovery_count), (0, 1));
}

#[test]
fn disk_loss_of_the_proposer_of_a_withdrawn_takeover_is_no_rollback() {
    let (mut cluster, proposer) = start_before_late_swap();
    (0..2).for_each(|node| cluster.crash(node));
    cluster.ledger.is_down = false;
    cluster.run_for(BLOCK_MS);
    assert_eq!(cluster.ledger.record.get_sole_writer(), Some(proposer as u8));
    cluster.restart_with_disk(proposer, StoredLog::default());
    cluster.restart(1 - proposer);
    let leader = cluster.wait_for_sync(5 * BLOCK_MS);
    assert!(cluster.checker.lost_count == 0 && !has_reported_rollback(&cluster, leader));
}

#[test]
fn late_swap_of_a_withdrawn_takeover_does_not_let_an_old_disk_lead() {
    let (mut cluster, disks) = start_after_withdrawal();
    (0..2).for_each(|node| cluster.crash(node));
    cluster.ledger.is_down = false;
    cluster.run_for(BLOCK_MS);
    let node = usize::from(cluster.ledger.record.get_sole_writer().unwrap());
    cluster.restart_with_disk(node, disks[node].clone());
    assert_stays_leaderless(&mut cluster);
}

#[test]
fn writes_continue_while_a_join_waits_for_the_ledger() {
    let mut cluster = start_after_takeover();
    cluster.witnesses.availability = Availability::Partial(0);
    cluster.restart(0);
    cluster.run_for(10_000);
    cluster.commit(1, 1);
    assert!(cluster.get_replica(0).get_status().waiting_on.is_some());

    cluster.ledger.is_down = false;
    cluster.wait_for_sync(BLOCK_MS + 100);
}

#[test]
fn node_that_reaches_only_the_ledger_yields_to_one_that_reaches_only_the_members() {
    for node in [0, 1] {
        let mut cluster = Cluster::start(2);
        cluster.isolate(0);
        cluster.nodes[node].is_ledger_cut = true;
        cluster.nodes[1 - node].is_uplink_cut = true;
        cluster.run_for(30_000);
        assert_eq!(cluster.iter_leaders().collect::<Vec<_>>(), [node]);
        assert_eq!((cluster.checker.term_count, cluster.ledger.swap_count), (2, 0));
    }
}

#[test]
fn claims_on_disjoint_partial_quorums_have_one_winner() {
    let mut cluster = Cluster::start(2);
    cluster.witnesses.availability = Availability::Partial(0);
    (cluster.nodes[0].is_paused, cluster.nodes[0].is_ledger_cut) = (true, true);
    cluster.isolate(0);
    cluster.wait_for_leader(1, 10_000);

    cluster.witnesses.availability = Availability::Partial(1);
    cluster.nodes[0].is_paused = false;
    cluster.run_for(15_000);
    cluster.nodes[0].is_ledger_cut = false;
    cluster.run_for(15_000);
    assert_eq!((cluster.iter_leaders().collect(), cluster.checker.term_count), (vec![1], 2));
}

/// An open bug: see journal/bugs/seals-and-fraud/concurrent-claims-take-two-blocks.md.
#[test]
#[should_panic(expected = "the takeover needs a second block")]
fn claimant_without_the_ledger_does_not_delay_its_siblings_takeover() {
    let mut cluster = Cluster::start(2);
    cluster.nodes[1].is_ledger_cut = true;
    cluster.witnesses.availability = Availability::Partial(0);
    cluster.isolate(0);
    cluster.append(0, 1);
    cluster.wait_until(2 * BLOCK_MS, |cluster| !cluster.ledger.transactions.is_empty());
    cluster.get_process(1).replica.note_demand();
    cluster.wait_until(2 * BLOCK_MS, |cluster| cluster.ledger.swap_count > 0);
    cluster.run_for(BLOCK_MS / 2);
    assert_eq!(cluster.iter_leaders().count(), 1, "the takeover needs a second block");
}

#[test]
fn quick_restart_of_either_node_needs_neither_the_ledger_nor_a_recovery() {
    let mut cluster = Cluster::start(2);
    cluster.ledger.is_down = true;
    for node in [1, 0] {
        cluster.restart(node);
        cluster.wait_for_sync(700);
    }
    assert_eq!(cluster.checker.recovery_count, 1);
}

#[test]
fn deposed_leader_does_not_promote_the_node_that_took_over_and_was_restored() {
    let mut cluster = Cluster::start(2);
    let backup = cluster.nodes[1].disk.clone();
    cluster.commit(0, 1);
    cluster.nodes[0].is_paused = true;
    cluster.wait_for_leader(1, 10_000);
    cluster.isolate(0);
    cluster.commit(1, 1);

    cluster.witnesses.availability = Availability::Unavailable;
    cluster.restart_with_disk(1, backup);
    cluster.nodes[0].is_paused = false;
    cluster.run_step();
    cluster.cut_links.clear();
    let position = cluster.append(0, 1);
    cluster.run_for(10_000);
    assert!(!cluster.checker.is_committed(position));

    cluster.witnesses.availability = Availability::Complete;
    let leader = cluster.wait_for_sync(1_000);
    assert_eq!((cluster.checker.lost_count, cluster.checker.recovery_count), (2, 2));
    assert!(has_reported_rollback(&cluster, leader));
}

#[test]
fn loss_of_the_sole_writers_disk_is_a_rollback_and_a_restart_is_not() {
    for has_empty_disk in [false, true] {
        let mut cluster = start_after_takeover();
        cluster.commit(1, 1);
        let disk =
            if has_empty_disk { StoredLog::default() } else { cluster.nodes[1].disk.clone() };
        cluster.restart_with_disk(1, disk);
        cluster.restart(0);
        let leader = cluster.wait_for_sync(1_000);
        assert_eq!(has_reported_rollback(&cluster, leader), has_empty_disk);
    }
}

#[test]
fn sibling_that_dies_while_joining_costs_a_new_claim() {
    let mut cluster = start_after_takeover();
    cluster.witnesses.availability = Availability::Unavailable;
    cluster.restart(0);
    cluster.wait_until(1_000, |cluster| {
        matches!(cluster.get_replica(1).get_witness_request(), Some(WitnessRequest::Store(_)))
    });
    cluster.crash(0);
    let position = cluster.append(1, 1);
    cluster.run_for(10_000);
    assert!(!cluster.checker.is_committed(position));

    cluster.witnesses.availability = Availability::Complete;
    cluster.wait_for_leader(1, 500);
    assert_eq!(cluster.checker.recovery_count, 1);
}

#[test]
fn sole_writer_restarts_alone_with_a_recovery_even_during_its_claim() {
    let mut cluster = start_after_takeover();
    let (position, record) = (cluster.commit(1, 1), cluster.witnesses.get_highest_record());
    cluster.restart(1);
    cluster.wait_until(1_500, |cluster| cluster.witnesses.get_highest_record() > record);
    cluster.restart(1);
    cluster.wait_for_leader(1, 1_500);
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
        assert_stays_leaderless(&mut cluster);
    }
}

#[test]
fn sole_writer_does_not_resume_with_a_disk_from_before_the_takeover() {
    let mut cluster = Cluster::start(2);
    let old_disk = cluster.nodes[1].disk.clone();
    cluster.commit(0, 1);
    fail_over(&mut cluster, 0, 100);
    cluster.restart_with_disk(1, old_disk);
    assert_stays_leaderless(&mut cluster);
}

#[test]
fn former_sole_writer_does_not_resume_with_a_partial_copy_of_its_siblings_log() {
    let mut cluster = start_after_takeover();
    cluster.restart(0);
    cluster.wait_for_sync(1_000);
    (0..3).for_each(|_| _ = cluster.commit(1, LARGE_ENTRY_BYTES));

    cluster.restart_with_disk(1, StoredLog::default());
    cluster.nodes[1].is_disk_stalled = true;
    cluster.wait_until(2_000, |cluster| cluster.get_replica(1).get_last_index() > 0);
    cluster.crash(0);
    cluster.close_links(0);
    cluster.nodes[1].is_disk_stalled = false;
    assert_stays_leaderless(&mut cluster);
}

#[test]
fn leader_writes_alone_while_its_sibling_catches_up_slowly() {
    let mut cluster = Cluster::start(2);
    cluster.restart_with_disk(1, StoredLog::default());
    cluster.nodes[1].is_disk_stalled = true;
    cluster.commit(0, 1);

    cluster.nodes[1].is_disk_stalled = false;
    cluster.wait_for_sync(1_000);
    assert_eq!(cluster.checker.recovery_count, 1);
}

#[test]
fn node_with_unsynced_sole_writer_writes_does_not_take_the_register_from_their_only_disk() {
    let mut cluster = start_after_takeover();
    cluster.commit(1, 1);
    cluster.restart(0);
    cluster.nodes[0].is_disk_stalled = true;
    cluster.run_for(500);
    assert_eq!(cluster.get_replica(0).get_last_index(), cluster.get_replica(1).get_last_index());

    // The logs are equally long, so node 0 would win the joint recovery.
    cluster.restart(1);
    cluster.run_for(1_000);
    cluster.crash(1);
    cluster.close_links(1);
    cluster.run_for(2 * BLOCK_MS);
    assert_eq!(cluster.witnesses.get_highest_record().get_sole_writer(), Some(1));
}

#[test]
fn refilled_node_that_repeats_its_recovery_claim_reports_no_rollback() {
    for has_longer_log in [false, true] {
        let mut cluster = start_after_takeover();
        let position = cluster.commit(1, 1);
        cluster.witnesses.availability = Availability::Unavailable;
        cluster.restart_with_disk(0, StoredLog::default());
        cluster.run_for(1_000);
        if has_longer_log {
            cluster.nodes[1].is_disk_stalled = true;
            cluster.append(1, 1);
            cluster.run_for(100);
            cluster.nodes[1].is_disk_stalled = false;
        }
        assert!(cluster.get_replica(0).is_log_restored());
        cluster.witnesses.availability = Availability::Complete;
        cluster.restart(1);
        cluster.wait_until(2_000, |cluster| {
            matches!(cluster.get_replica(0).get_witness_request(), Some(WitnessRequest::Store(_)))
        });

        // A higher promise refuses the record, so node 0 claims again and finds its own record.
        let ballot = cluster.get_replica(0).get_witness_request().unwrap().get_ballot();
        cluster.witnesses.answer_request(WitnessRequest::Prepare(ballot + 1));
        let leader = cluster.wait_for_sync(5_000);
        assert!(cluster.checker.is_committed(position));
        assert!(!has_reported_rollback(&cluster, leader), "has_longer_log: {has_longer_log}");
    }
}
