//! Nodes that lack CPU time, or whose processes keep stalling. Node 0 leads at first.

use kupari_replication::{CpuSample, Impairment, StoredLog};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::cluster::Cluster;
use crate::fitness::{assert_commits_quickly, run_load};
use crate::random_faults::{DiskFaults, generate_load, heal_faults, inject_fault};

const HEALTHY: CpuSample = create_sample(800, 1_000);
/// Each way to lack CPU time: a long delay, and a saturated machine.
const STARVED: [CpuSample; 2] = [create_sample(12_000, 1_000), create_sample(2_000, 20)];

const fn create_sample(mean_delay_us: u32, idle_millicores: u32) -> CpuSample {
    let idle_millicores = Some(idle_millicores);
    CpuSample {
        mean_delay_us,
        max_delay_ms: 20,
        used_millicores: 150,
        idle_millicores,
        core_count: 2,
    }
}

fn start_cluster(node_count: usize) -> Cluster {
    let mut cluster = Cluster::start(node_count);
    cluster.nodes.iter_mut().for_each(|node| node.cpu_sample = Some(HEALTHY));
    run_load(&mut cluster, 6_000);
    cluster
}

fn stall_node(cluster: &mut Cluster, node: usize, stall_ms: u64, run_ms: u64) {
    cluster.nodes[node].is_paused = true;
    run_load(cluster, stall_ms);
    cluster.nodes[node].is_paused = false;
    run_load(cluster, run_ms);
}

#[test]
fn starved_leader_hands_over_once_to_a_sibling_that_is_not_starved() {
    for (node_count, sample) in [2, 3].into_iter().flat_map(|count| STARVED.map(|it| (count, it))) {
        let mut cluster = start_cluster(node_count);
        let successor = node_count - 1;
        cluster.nodes[..successor].iter_mut().for_each(|node| node.cpu_sample = Some(sample));
        run_load(&mut cluster, 6_000);
        assert_commits_quickly(&mut cluster, successor);

        run_load(&mut cluster, 120_000);
        assert_eq!(cluster.checker.term_count, 2);
        let status = cluster.get_replica(successor).get_status();
        assert!(status.impairments.contains(&(0, Impairment::Starved)) && !status.is_sole_writer);
    }
}

#[test]
fn leader_with_little_and_varying_idle_time_hands_over_to_the_sibling_with_the_most() {
    let mut cluster = start_cluster(3);
    cluster.nodes[1].cpu_sample = Some(create_sample(800, 700));
    for idle_millicores in [0, 250].repeat(5) {
        cluster.nodes[0].cpu_sample = Some(create_sample(2_000, idle_millicores));
        run_load(&mut cluster, 1_000);
    }
    assert_commits_quickly(&mut cluster, 2);
}

#[test]
fn short_or_small_lack_of_cpu_time_causes_no_handover() {
    let mut cluster = start_cluster(3);
    let busy_leader = CpuSample { used_millicores: 1_200, ..STARVED[1] };
    let phases = [
        (STARVED[0], 2_000),
        (HEALTHY, 5_000),
        (STARVED[1], 2_000),
        (HEALTHY, 5_000),
        (create_sample(2_000, 200), 20_000),
        (create_sample(4_000, 400), 20_000),
        (busy_leader, 20_000),
    ];
    for (sample, duration_ms) in phases {
        cluster.nodes[0].cpu_sample = Some(sample);
        run_load(&mut cluster, duration_ms);
    }
    assert_eq!(cluster.checker.term_count, 1);
}

#[test]
fn load_on_a_shared_machine_causes_no_handover() {
    for (node_count, starved) in [2, 3].into_iter().flat_map(|count| STARVED.map(|it| (count, it)))
    {
        let mut cluster = start_cluster(node_count);
        for duration_ms in (1..10).map(|count| 1_000 * count) {
            for sample in [starved, create_sample(100, 30_000)] {
                // The leader sees each change one sample before its siblings.
                cluster.nodes[0].cpu_sample = Some(sample);
                run_load(&mut cluster, 1_000);
                cluster.nodes.iter_mut().for_each(|node| node.cpu_sample = Some(sample));
                run_load(&mut cluster, duration_ms);
            }
        }
        assert_eq!(cluster.checker.term_count, 1);
    }
}

#[test]
fn longer_delays_of_the_leader_of_an_overloaded_machine_cause_no_handover() {
    // The idle time of 32 cores, the leader's greatest delay, and the mean delay of each node.
    let cases = [(0, 100, [30_000, 1_000]), (2_000, 100, [8_000, 500]), (0, 400, [60_000, 4_000])];
    for (idle_millicores, max_delay_ms, delays_us) in cases {
        let mut cluster = start_cluster(2);
        let [leader, follower] =
            delays_us.map(|it| CpuSample { core_count: 32, ..create_sample(it, idle_millicores) });
        cluster.nodes[0].cpu_sample = Some(CpuSample { max_delay_ms, ..leader });
        cluster.nodes[1].cpu_sample = Some(follower);
        run_load(&mut cluster, 20_000);
        assert_eq!(cluster.checker.term_count, 1);
    }
}

#[test]
fn handovers_become_rare_if_the_starvation_follows_the_leader() {
    let mut cluster = start_cluster(2);
    for _ in 0..600 {
        let leader = cluster.iter_leaders().next();
        for (index, node) in cluster.nodes.iter_mut().enumerate() {
            node.cpu_sample = Some(if leader == Some(index) { STARVED[1] } else { HEALTHY });
        }
        run_load(&mut cluster, 1_000);
    }
    // Cooldowns of 30, 60, 120 and 240 s leave time for five handovers of each node.
    assert!((2..=10).contains(&cluster.handover_count), "{}", cluster.handover_count);
}

#[test]
fn leader_with_short_stalls_hands_over() {
    for node_count in [2, 3] {
        let mut cluster = start_cluster(node_count);
        (0..5).for_each(|_| stall_node(&mut cluster, 0, 400, 400));
        assert_commits_quickly(&mut cluster, 1);
    }
}

#[test]
fn stalls_of_a_leader_do_not_lengthen_the_timeouts_of_healthy_siblings() {
    for node_count in [2, 3] {
        let mut cluster = start_cluster(node_count);
        (0..4).for_each(|_| stall_node(&mut cluster, 0, 700, 5_000));
        assert_eq!(cluster.checker.term_count, 1);
        cluster.nodes[0].is_paused = true;
        cluster.wait_for_leader(1, 1_100);
    }
}

#[test]
fn stalls_of_all_nodes_still_lengthen_the_timeouts() {
    for node_count in [2, 3] {
        let mut cluster = start_cluster(node_count);
        for stall_ms in [700, 700, 1_200, 1_200, 1_800, 1_800] {
            (0..node_count).for_each(|node| stall_node(&mut cluster, node, stall_ms, 300));
        }
        assert_eq!(cluster.checker.term_count, 1);
    }
}

#[test]
fn follower_of_a_pair_leaves_the_write_quorum_until_its_stalls_cease() {
    for (stall_ms, run_ms, max_term_count) in [(400, 400, 2), (2_300, 1_000, 3), (1_500, 12_000, 5)]
    {
        let mut cluster = start_cluster(2);
        (0..20).for_each(|_| stall_node(&mut cluster, 1, stall_ms, run_ms));
        assert!(cluster.checker.term_count <= max_term_count, "stall_ms: {stall_ms}");
        cluster.nodes[1].is_paused = true;
        assert_commits_quickly(&mut cluster, 0);

        cluster.nodes[1].is_paused = false;
        assert_eq!(cluster.wait_for_sync(10_000), 0);
    }
}

#[test]
fn rare_short_stalls_do_not_extend_the_probation_of_a_follower() {
    let mut cluster = start_cluster(2);
    for _ in 0..5 {
        cluster.wait_for_sync(40_000);
        stall_node(&mut cluster, 1, 1_500, 2_000);
    }
    // The probation is now 32 s.
    (0..2).for_each(|_| stall_node(&mut cluster, 1, 300, 10_000));
    assert!(cluster.get_replica(0).is_sole_writer());
    (0..2).for_each(|_| stall_node(&mut cluster, 1, 300, 10_000));
    assert!(!cluster.get_replica(0).is_sole_writer());

    // Nor do they keep the exclusions from expiring, so the next one causes no probation.
    (0..10).for_each(|_| stall_node(&mut cluster, 1, 300, 10_000));
    stall_node(&mut cluster, 1, 3_000, 0);
    assert!(cluster.get_replica(0).is_sole_writer());
    cluster.wait_for_sync(500);
}

#[test]
fn follower_of_a_pair_joins_at_once_after_one_stall() {
    let mut cluster = start_cluster(2);
    for _ in 0..3 {
        stall_node(&mut cluster, 1, 3_000, 0);
        assert!(cluster.get_replica(0).is_sole_writer());
        cluster.wait_for_sync(500);
        run_load(&mut cluster, 130_000);
    }
}

#[test]
fn follower_without_spare_cpu_time_waits_for_a_client_before_it_replaces_a_hung_leader() {
    let mut cluster = start_cluster(2);
    cluster.nodes.iter_mut().for_each(|node| node.cpu_sample = Some(STARVED[1]));
    run_load(&mut cluster, 2_000);
    stall_node(&mut cluster, 0, 4_000, 0);
    assert_eq!(cluster.checker.term_count, 1);
}

#[test]
fn member_recovers_from_random_starvation_among_other_faults() {
    for (node_count, seed) in (0..40).map(|seed| (2 + seed as usize % 2, seed)) {
        let mut cluster = Cluster::new(node_count, seed);
        let mut backups = vec![vec![StoredLog::default()]; node_count];
        while cluster.now_ms < 130_000 {
            let node = cluster.rng.random_range(0..node_count);
            let sample = *[HEALTHY, STARVED[0], STARVED[1]].choose(&mut cluster.rng).unwrap();
            match cluster.rng.random_range(0..2_000) {
                0 => inject_fault(&mut cluster, DiskFaults::AnyNode, &mut backups),
                1..4 => cluster.nodes[node].cpu_sample = Some(sample),
                4..10 => cluster.nodes[0].is_paused = cluster.nodes[0].process.is_some(),
                10..20 => cluster.nodes[0].is_paused = false,
                _ => {}
            }
            generate_load(&mut cluster);
            cluster.run_step();
        }
        heal_faults(&mut cluster);
        cluster.run_for(10_000);
        let leader = cluster.wait_for_sync(30_000);
        cluster.commit(leader, 1);
    }
}
