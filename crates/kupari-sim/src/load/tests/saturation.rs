//! Finality when a machine or a link that keeps up with the load has to do additional work.
//!
//! The expected failures are in `docs/known-issues.md`. Each has a control without its trigger or without its
//! slow machines.

use kupari_protocol::scheduler::{Class, Traffic};
use kupari_replication::{CpuSample, Impairment};

use super::*;

const SMALL_MEMBER_COUNT: usize = 16;
const DISTURBANCE_MS: u64 = 5_000;
/// A member with this factor keeps up with the load, and one with 30 does not.
const SLOWDOWN_FACTOR: u64 = 20;
/// A saturated network is chaotic, so an expected failure does not depend on one seed.
const SEED_COUNT: u64 = 4;

/// Three sites 80 ms apart under load, before a disturbance.
struct Trial {
    simulation: LoadSimulation,
    /// The busiest payee of the first two sites.
    busy_payee: usize,
    /// The members whose payments do not count.
    excluded_members: BTreeSet<usize>,
}

impl Trial {
    /// With `has_trio`, the busy payee has three nodes.
    fn start(config: Config, has_trio: bool) -> Self {
        let sites = Vec::from_iter((0..SMALL_MEMBER_COUNT).map(|it| 3 * it / SMALL_MEMBER_COUNT));
        let shape = NetworkShape::new(&sites, |_, _| Path { round_trip_ms: 80, ..Path::default() });
        let payees = LoadSimulation::new(config.clone(), shape.clone()).workload.payees_by_rank;
        let busy_payee = payees.into_iter().find(|&payee| sites[payee] < 2).unwrap();
        let trios = Vec::from_iter(has_trio.then_some(busy_payee));
        let mut simulation = LoadSimulation::start_with_trios(config, shape, &trios);
        simulation.rate = RATE_PER_MEMBER * SMALL_MEMBER_COUNT as u64;
        simulation.run_for(2_000);
        Self { simulation, busy_payee, excluded_members: BTreeSet::new() }
    }

    fn slow_down_member(&mut self, index: usize) {
        let member = &mut self.simulation.members[index];
        (member.own_core, member.slowdown_factor) = (Some(OwnCore::default()), SLOWDOWN_FACTOR);
    }

    /// Slows down the three busiest honest payees of the first two sites. A quorum needs none of them
    /// while every other member endorses.
    fn slow_down_busy_payees(&mut self) {
        let LoadSimulation { workload, links, .. } = &self.simulation;
        let payees = workload.payees_by_rank.iter().filter(|&&it| links.shape.get_site(it) < 2);
        for payee in Vec::from_iter(payees.copied().take(3)) {
            self.slow_down_member(payee);
        }
    }
}

/// Requires a p99 below 2 s for the payments that are submitted during `run_disturbance`.
fn assert_p99_within_two_seconds(has_trio: bool, run_disturbance: impl Fn(&mut Trial)) {
    for seed in 0..SEED_COUNT {
        let mut trial = Trial::start(Config::create_fault_free(seed, SMALL_MEMBER_COUNT), has_trio);
        let start_ms = trial.simulation.now_ms;
        run_disturbance(&mut trial);
        let Trial { mut simulation, excluded_members, .. } = trial;
        let duration_ms = simulation.now_ms - start_ms;
        simulation.rate = 0;
        simulation.run_for(3_000);
        let finality =
            simulation.compute_finality_without(&excluded_members, start_ms, duration_ms);
        assert!(finality.p99_ms < 2_000, "the p99 exceeds 2 s with seed {seed}: {finality}");
    }
}

#[test]
fn slow_machines_keep_up_without_a_disturbance() {
    assert_p99_within_two_seconds(false, |trial| {
        trial.slow_down_busy_payees();
        trial.simulation.run_for(2 * DISTURBANCE_MS);
    });
}

fn replace_leader_of_busy_payee(trial: &mut Trial) {
    trial.simulation.members[trial.busy_payee].siblings.has_leader_failed = true;
    trial.simulation.run_for(DISTURBANCE_MS);
}

#[test]
fn new_leader_of_a_busy_payee_catches_up_on_a_fast_machine() {
    assert_p99_within_two_seconds(true, replace_leader_of_busy_payee);
}

#[test]
#[should_panic(expected = "the p99 exceeds 2 s")]
fn new_leader_of_a_busy_payee_catches_up_on_a_slow_machine() {
    assert_p99_within_two_seconds(true, |trial| {
        trial.slow_down_member(trial.busy_payee);
        replace_leader_of_busy_payee(trial);
    });
}

fn cut_off_and_reconnect_last_site(trial: &mut Trial) {
    trial.excluded_members = trial.simulation.start_outage(SMALL_MEMBER_COUNT / 3);
    trial.simulation.run_for(DISTURBANCE_MS);
    trial.simulation.end_outage();
    trial.simulation.run_for(DISTURBANCE_MS);
}

#[test]
fn fast_machines_keep_up_while_a_third_leaves_and_returns() {
    assert_p99_within_two_seconds(false, cut_off_and_reconnect_last_site);
}

#[test]
#[should_panic(expected = "the p99 exceeds 2 s")]
fn slow_machines_keep_up_while_a_third_leaves_and_returns() {
    assert_p99_within_two_seconds(false, |trial| {
        trial.slow_down_busy_payees();
        cut_off_and_reconnect_last_site(trial);
    });
}

/// The tests of attacks in the parent module are the control with fast machines.
#[test]
#[should_panic(expected = "the p99 exceeds 2 s")]
fn slow_machines_keep_up_while_a_third_attacks() {
    assert_p99_within_two_seconds(false, |trial| {
        trial.simulation.start_attack(Scenario::Censor, DISTURBANCE_MS);
        trial.slow_down_busy_payees();
        trial.simulation.run_for(DISTURBANCE_MS);
    });
}

/// Caps the machines of the first site at `load_factor` times the rate of the bundles. Their followers are in the other sites.
fn congest_first_site(trial: &mut Trial, load_factor: u64) {
    let shape = &mut trial.simulation.links.shape;
    shape.follower_stride = Some(SMALL_MEMBER_COUNT / 3);
    for machine in shape.machines.iter_mut().filter(|machine| machine.site == 0) {
        machine.kbit_s = load_factor * LOAD_KBIT_S_PER_MEMBER * SMALL_MEMBER_COUNT as u64;
    }
    trial.simulation.run_for(DISTURBANCE_MS);
}

#[test]
fn site_with_spare_bandwidth_keeps_up() {
    assert_p99_within_two_seconds(false, |trial| congest_first_site(trial, 24));
}

#[test]
#[should_panic(expected = "the p99 exceeds 2 s")]
fn congested_site_keeps_up() {
    assert_p99_within_two_seconds(false, |trial| congest_first_site(trial, 8));
}

/// Reports a saturated machine to the leader of a trio and idle ones to its followers. Requires the leader
/// to find itself starved, which is what makes it hand over.
fn assert_leader_detects_starvation(config: Config) {
    let Trial { mut simulation, busy_payee, .. } = Trial::start(config, true);
    let create_sample = |idle_millicores| {
        let sample = CpuSample { used_millicores: 100, core_count: 2, ..CpuSample::default() };
        Input::CpuSample(CpuSample { idle_millicores: Some(idle_millicores), ..sample })
    };
    for _ in 0..12 {
        let member = &mut simulation.members[busy_payee];
        if member.node.get_status().replication.impairments.contains(&(0, Impairment::Starved)) {
            return;
        }
        member.inbox.push(create_sample(0));
        member.siblings.copy_input(&create_sample(1_500));
        simulation.run_for(1_000);
    }
    panic!("the leader has not detected its starvation after 12 s");
}

#[test]
fn leader_detects_its_starvation_in_version_9() {
    assert_leader_detects_starvation(Config::create_fault_free(1, SMALL_MEMBER_COUNT));
}

#[test]
#[should_panic(expected = "has not detected its starvation")]
fn leader_detects_its_starvation_in_version_8() {
    assert_leader_detects_starvation(
        Config::create_fault_free(1, SMALL_MEMBER_COUNT).with_upgrade(),
    );
}

/// Requires 1 MB of repair to use at least half of an idle path of 2 Mbit/s.
fn assert_repair_fills_thin_path(round_trip_ms: u64) {
    let (kbit_s, byte_count) = (2_000, 1_000_000);
    let path = Path { round_trip_ms, machine_kbit_s: Some(kbit_s), ..Path::default() };
    let mut links = Links::new(NetworkShape::new(&[0, 1], |_, _| path), &[0, 1], 0);
    links.connect_hosts(0, 1);
    while links.poll_output(2_000).is_some() {}
    let traffic = Traffic { name: "repair", class: Class::Repair, lifetime_ms: u64::MAX };
    links.send_message([0, 1], traffic, byte_count, ());
    while !matches!(links.poll_output(100_000).expect("it arrives"), LinkOutput::Message { .. }) {}
    let used_percent = 100 * 8 * byte_count as u64 / kbit_s / (links.now_ms() - 2_000);
    assert!(used_percent >= 50, "repair uses only {used_percent}% of the path");
}

#[test]
fn repair_fills_a_short_thin_path() {
    assert_repair_fills_thin_path(2);
}

#[test]
#[should_panic(expected = "repair uses only")]
fn repair_fills_a_long_thin_path() {
    assert_repair_fills_thin_path(250);
}
