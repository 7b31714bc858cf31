//! A node that is resumed from a snapshot of its memory and disk.
//!
//! A run is deterministic, so a second run of the same seed supplies the snapshot.

use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::cluster::{Cluster, STEP_MS};
use crate::random_faults::{generate_load, get_seeds};

fn resume_snapshot(cluster: &mut Cluster, mut snapshot: Cluster, node: usize) {
    cluster.nodes[node] = std::mem::take(&mut snapshot.nodes[node]);
    cluster.checker.record_disk_replacement(node, &cluster.nodes[node].disk);
    cluster.checker.reverted_term = cluster.get_replica(node).get_leading_term();
}

fn run_load(cluster: &mut Cluster, max_duration_ms: u64) {
    for _ in 0..cluster.rng.random_range(0..=max_duration_ms / STEP_MS) {
        generate_load(cluster);
        cluster.run_step();
    }
}

fn run_seed(node_count: usize, seed: u64) {
    let [mut cluster, snapshot] = [(); 2].map(|()| {
        let mut cluster = Cluster::new(node_count, seed);
        cluster.wait_for_sync(5_000);
        cluster.conditions.max_delay_ms = *[0, 20].choose(&mut cluster.rng).unwrap();
        cluster.conditions.max_write_ms = *[0, 20].choose(&mut cluster.rng).unwrap();
        cluster.conditions.duplicate_probability = 0.1;
        run_load(&mut cluster, 2_000);
        cluster
    });
    let max_age_ms = *[200, 10_000].choose(&mut cluster.rng).unwrap();
    run_load(&mut cluster, max_age_ms);
    let node = cluster.rng.random_range(0..=node_count) % node_count;
    cluster.crash(node);
    let downtime_ms = *[25, 500, 1_500, 8_000].choose(&mut cluster.rng).unwrap();
    cluster.run_for(downtime_ms);
    if cluster.rng.random() {
        cluster.close_links(node);
    }
    resume_snapshot(&mut cluster, snapshot, node);
    // A leader whose first messages are lost may reach a higher index than its followers.
    if cluster.checker.reverted_term.is_some() && cluster.rng.random() {
        cluster.isolate(node);
        run_load(&mut cluster, if node_count == 2 { 300 } else { 4_000 });
        cluster.cut_links.clear();
    }
    run_load(&mut cluster, 3_000);
    cluster.run_for(10_000);
    let leader = cluster.wait_for_sync(10_000);
    cluster.commit(leader, 1);
    assert_eq!(cluster.checker.lost_count, 0);
}

#[test]
fn random_memory_snapshot_of_one_node_loses_and_changes_no_entry() {
    for (node_count, seed) in get_seeds().flat_map(|seed| [(2, seed), (3, seed)]) {
        std::panic::catch_unwind(|| run_seed(node_count, seed)).unwrap_or_else(|_| {
            panic!("{node_count} nodes: replay with KUPARI_SEEDS={seed}..{}", seed + 1)
        });
    }
}

#[test]
fn resumed_leader_commits_no_conflicting_entry() {
    for (node_count, entry_count) in [2, 3].into_iter().flat_map(|n| [(n, 0), (n, 1), (n, 3)]) {
        let mut cluster = Cluster::start(node_count);
        let position = cluster.commit(0, 1);
        cluster.run_for(50);
        resume_snapshot(&mut cluster, Cluster::start(node_count), 0);
        (0..entry_count).for_each(|_| _ = cluster.append(0, 2));
        cluster.run_for(1_000);
        let leader = cluster.wait_for_sync(10_000);
        cluster.commit(leader, 1);
        assert!(cluster.checker.is_committed(position));
    }
}

#[test]
fn resumed_leader_that_restarts_before_it_hears_a_sibling_applies_no_conflicting_entry() {
    for node_count in [2, 3] {
        let mut cluster = Cluster::start(node_count);
        let position = cluster.commit(0, 1);
        cluster.run_for(50);
        cluster.isolate(0);
        resume_snapshot(&mut cluster, Cluster::start(node_count), 0);
        cluster.append(0, 2);
        cluster.run_for(50);
        cluster.restart(0);
        cluster.cut_links.clear();
        cluster.wait_for_sync(10_000);
        assert!(cluster.checker.is_committed(position));
    }
}

/// Outside the fault model: nodes 0 and 2 have the state and the inputs of a run in which node 1 crashed
/// before the first entry, and in that run they must commit.
#[test]
#[should_panic(expected = "differs from the first entry at")]
fn resumed_leader_forks_the_log_if_it_reaches_only_a_follower_that_missed_every_later_entry() {
    let mut cluster = Cluster::start(3);
    cluster.isolate(2);
    cluster.commit(0, 1);
    cluster.run_for(50);
    cluster.cut_links.clear();
    cluster.isolate(1);
    resume_snapshot(&mut cluster, Cluster::start(3), 0);
    cluster.append(0, 2);
    cluster.run_for(1_000);
}
