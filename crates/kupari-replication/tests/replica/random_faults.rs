//! Seeded random faults under load, followed by healing.
//!
//! `KUPARI_SEEDS=FIRST..END` selects other seeds than the default ones.

use std::ops::Range;

use kupari_replication::StoredLog;
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::cluster::{Cluster, Conditions, LARGE_ENTRY_BYTES, STEP_MS};
use crate::witnesses::Availability;

const FAULT_PHASE_MS: u64 = 130_000;

#[derive(Clone, Copy, PartialEq)]
pub enum DiskFaults {
    /// Node 0 alone gets old or empty disks.
    OneNode,
    AnyNode,
}

/// Returns the healed cluster after a run.
fn run_seed(node_count: usize, disk_faults: DiskFaults, seed: u64) -> Cluster {
    let mut cluster = Cluster::new(node_count, seed);
    let rng = &mut cluster.rng;
    cluster.conditions = Conditions {
        loss_probability: *[0.0, 0.02, 0.2].choose(rng).unwrap(),
        duplicate_probability: *[0.0, 0.1].choose(rng).unwrap(),
        long_delay_probability: *[0.0, 0.01, 0.1].choose(rng).unwrap(),
        max_delay_ms: *[0, 20, 200].choose(rng).unwrap(),
        max_write_ms: *[0, 20, 500].choose(rng).unwrap(),
    };
    let mean_fault_gap_ms = *[150, 600, 2_500].choose(rng).unwrap();
    let mut backups = vec![vec![StoredLog::default()]; node_count];

    while cluster.now_ms < FAULT_PHASE_MS {
        if cluster.rng.random_ratio(STEP_MS as u32, mean_fault_gap_ms) {
            inject_fault(&mut cluster, disk_faults, &mut backups);
        }
        generate_load(&mut cluster);
        cluster.run_step();
    }
    heal_faults(&mut cluster);
    cluster.conditions = Conditions::default();
    // Delayed messages and ledger transactions from the fault phase are still arriving.
    cluster.run_for(10_000);
    let leader = cluster.wait_for_sync(10_000);
    cluster.commit(leader, 1);
    assert_eq!(cluster.witnesses.get_highest_record().get_sole_writer(), None);
    cluster
}

pub fn generate_load(cluster: &mut Cluster) {
    for leader in cluster.iter_leaders().collect::<Vec<_>>() {
        match cluster.rng.random_range(0..100) {
            0..4 => {
                let byte_count = cluster.rng.random_range(1..100);
                cluster.append(leader, byte_count);
            }
            4 => _ = cluster.append(leader, LARGE_ENTRY_BYTES),
            5..8 => _ = cluster.get_process(leader).replica.request_round(),
            _ => {}
        }
    }
}

pub fn inject_fault(
    cluster: &mut Cluster,
    disk_faults: DiskFaults,
    backups: &mut [Vec<StoredLog>],
) {
    let node_count = cluster.nodes.len();
    let (node, other) =
        (cluster.rng.random_range(0..node_count), cluster.rng.random_range(0..node_count));
    let is_running = cluster.iter_running().any(|running| running == node);
    match cluster.rng.random_range(0..34) {
        0 => cluster.crash(node),
        1 => {
            cluster.crash(node);
            cluster.close_links(node);
        }
        2 => cluster.close_links(node),
        3 | 4 => cluster.restart(node),
        5 | 6 if disk_faults == DiskFaults::AnyNode || node == 0 => {
            let disk = backups[node].choose(&mut cluster.rng).unwrap().clone();
            cluster.restart_with_disk(node, disk);
        }
        7 | 8 => backups[node].push(cluster.nodes[node].disk.clone()),
        9 => cluster.nodes[node].is_paused = is_running,
        10 => cluster.isolate(node),
        11 => _ = cluster.cut_links.insert((node, other)),
        12 => _ = cluster.held_links.insert((node, other)),
        13 => cluster.nodes[node].is_disk_stalled = true,
        14 => cluster.nodes[node].is_ledger_cut = true,
        15 => cluster.ledger.is_down = true,
        16 if is_running => {
            let process = cluster.get_process(node);
            let compacted = process.replica.begin_compaction();
            assert!(process.replica.finish_compaction(compacted, process.encode_state()));
            process.has_input = true;
        }
        17 => cluster.nodes[node].clock_offset_ms = cluster.rng.random_range(0..100),
        18 => cluster.cut_links.clear(),
        19 => cluster.ledger.is_down = false,
        20 | 21 => cluster.witnesses.availability = Availability::Partial(other % 2),
        22 => cluster.witnesses.availability = Availability::Unavailable,
        23 => cluster.nodes[node].is_uplink_cut = true,
        24 => cluster.nodes[node].extra_write_ms = cluster.rng.random_range(0..3_000),
        25 | 26 => {
            heal_faults(cluster);
            cluster.witnesses.availability = Availability::Partial(other % 2);
        }
        27 => {
            cluster.crash(node);
            cluster.report_stopped(node);
        }
        // The hint is wrong, as behind a firewall that rejects connections.
        28 | 29 => {
            cluster.isolate(node);
            cluster.report_stopped(node);
        }
        30.. => heal_faults(cluster),
        _ => {}
    }
}

pub fn heal_faults(cluster: &mut Cluster) {
    cluster.cut_links.clear();
    cluster.held_links.clear();
    cluster.ledger.is_down = false;
    cluster.witnesses.availability = Availability::Complete;
    for index in 0..cluster.nodes.len() {
        let node = &mut cluster.nodes[index];
        (node.is_paused, node.is_disk_stalled, node.is_ledger_cut) = (false, false, false);
        (node.is_uplink_cut, node.extra_write_ms) = (false, 0);
        if node.process.is_none() {
            cluster.restart(index);
        }
    }
}

pub fn get_seeds() -> Range<u64> {
    let Ok(seeds) = std::env::var("KUPARI_SEEDS") else { return 0..150 };
    let (first, end) = seeds.split_once("..").expect("KUPARI_SEEDS must be FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

/// Sums over seeds, which show that the faults reached the code that they are meant for.
#[derive(Debug, Default, PartialEq)]
struct Totals {
    committed_count: u64,
    lost_count: usize,
    ordinary_term_count: usize,
    recovery_count: usize,
    install_count: u64,
    reset_count: u64,
    swap_count: u64,
    handover_count: u64,
}

fn run_seeds(node_count: usize, disk_faults: DiskFaults, seeds: Range<u64>) -> Totals {
    let mut totals = Totals::default();
    for seed in seeds {
        let cluster = std::panic::catch_unwind(|| run_seed(node_count, disk_faults, seed))
            .unwrap_or_else(|_| panic!("replay with KUPARI_SEEDS={seed}..{}", seed + 1));
        totals.committed_count += cluster.checker.get_committed_index();
        totals.lost_count += cluster.checker.lost_count;
        totals.ordinary_term_count += cluster.checker.term_count - cluster.checker.recovery_count;
        totals.recovery_count += cluster.checker.recovery_count;
        totals.install_count += cluster.install_count;
        totals.reset_count += cluster.reset_count;
        totals.swap_count += cluster.ledger.swap_count;
        totals.handover_count += cluster.handover_count;
    }
    println!("{totals:?}");
    totals
}

#[test]
fn three_node_member_loses_nothing_while_only_one_node_loses_disks() {
    let totals = run_seeds(3, DiskFaults::OneNode, get_seeds());
    assert_eq!(totals.lost_count, 0);
    assert!(totals.ordinary_term_count > 0 && totals.install_count > 0, "{totals:?}");
}

#[test]
fn three_node_member_flags_every_loss_when_any_node_loses_disks() {
    let totals = run_seeds(3, DiskFaults::AnyNode, get_seeds());
    assert!(totals.lost_count > 0 && totals.reset_count > 0, "{totals:?}");
}

#[test]
fn pair_flags_every_loss_when_any_node_loses_disks() {
    let totals = run_seeds(2, DiskFaults::AnyNode, get_seeds());
    assert!(
        totals.lost_count > 0
            && totals.swap_count > 0
            && totals.handover_count > 0
            && totals.install_count > 0,
        "{totals:?}"
    );
}

#[test]
fn single_node_flags_every_loss() {
    let totals = run_seeds(1, DiskFaults::AnyNode, get_seeds());
    assert!(totals.lost_count > 0 && totals.ordinary_term_count == 0, "{totals:?}");
}

#[test]
fn one_seed_gives_the_same_run_twice() {
    assert_eq!(run_seeds(3, DiskFaults::AnyNode, 0..3), run_seeds(3, DiskFaults::AnyNode, 0..3));
}
