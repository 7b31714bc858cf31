//! The two kinds of run under load: a measurement on a named network, and a check that a random
//! network recovers from a random disturbance.

use kupari_types::MAX_LOCKED_HEADERS;
use rand::{RngExt, SeedableRng};

use super::LoadSimulation;
use super::membership::MembershipChanges;
use super::traffic::summarize_traffic;
use crate::config::choose;
use crate::links::{NetworkPreset, NetworkShape, Path};
use crate::report::require;
use crate::{Config, Report, Scenario, SimulationRng, Violation};

const WINDOW_MS: u64 = 10_000;
const VANISH_SECOND: u32 = 4;
const OUTAGE_SECONDS: std::ops::Range<u32> = 8..22;
const OUTAGE_WINDOW_MS: u64 = 2_000;
/// The time after a disturbance from which finality must be normal, and after the load by which
/// every payment must have arrived.
const RECOVERY_MS: u64 = 5_000;
/// The peak load: 6,000 payments per second among 300 members, whose bundles take 1.5 Mbit/s.
pub(super) const RATE_PER_MEMBER: u64 = 20;
pub(super) const LOAD_KBIT_S_PER_MEMBER: u64 = 5;

/// The parameters of [`measure_load`].
#[derive(Clone, Debug, clap::Args)]
pub struct LoadOptions {
    /// The links.
    #[arg(long, value_enum, default_value = "uniform")]
    pub network: NetworkPreset,
    /// Payments per second.
    #[arg(long, default_value_t = 6_000, value_parser = clap::value_parser!(u64).range(1..=1_000_000))]
    pub rate: u64,
    /// The simulated seconds of load.
    #[arg(long, default_value_t = 40)]
    pub seconds: u32,
    /// Offers 10 times the rate for 2 s of every 20 s.
    #[arg(long)]
    pub bursts: bool,
    /// Runs all members on one machine with this many cores, instead of --network.
    #[arg(long)]
    pub shared_cores: Option<std::num::NonZeroUsize>,
    /// The most uncertified headers of a payer. With 1, each waits for the previous certificate.
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u8).range(1..=16))]
    pub window: u8,
    /// Makes a third of the members Byzantine. Only the others get the load.
    #[arg(long, value_enum)]
    pub scenario: Option<Scenario>,
    /// Has this many members join and as many leave, in turn. Each change takes about 35 s.
    #[arg(long, default_value_t = 0, conflicts_with = "scenario")]
    pub membership_changes: u8,
    /// Gives these members three nodes, and lets their leaders vanish after 4 s. Member 0 is the busiest payer.
    #[arg(long, value_delimiter = ',')]
    pub vanish: Vec<usize>,
    /// Drops the packets of this many members of the last site from 8 to 22 s.
    #[arg(long, default_value_t = 0)]
    pub outage: usize,
    /// Gives each member one core, which is two to seven times slower than the modelled one.
    #[arg(long, conflicts_with = "shared_cores")]
    pub uneven_cpu: bool,
    /// Starts the scenario with the network, and prints only how long that takes to become ready.
    #[arg(long, requires = "scenario")]
    pub readiness: bool,
    /// Multiplies the modelled CPU time of every member.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=100))]
    pub slowdown: u64,
    /// Also prints the finality, the aggregators and the traffic of each second.
    #[arg(long)]
    pub timeline: bool,
    /// Decides the payments, the losses and the order of the aggregators.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

/// Offers a load to `member_count` members, and returns the lines of a report.
pub fn measure_load(options: &LoadOptions, member_count: usize) -> Vec<String> {
    let shape = match options.shared_cores {
        Some(_) => NetworkShape::new(&vec![0; member_count], |_, _| Path::default()),
        None => NetworkShape::from_preset(options.network, member_count),
    };
    let mut config = Config::create_fault_free(options.seed, member_count);
    config.tuning.max_pending_batches = options.window.into();
    let mut simulation = match options.readiness {
        true => LoadSimulation::new(config, shape),
        false => LoadSimulation::start_with_trios(config, shape, &options.vanish),
    };
    simulation.members.iter_mut().for_each(|member| member.slowdown_factor = options.slowdown);
    simulation.set_core_count(options.shared_cores.map_or(member_count, usize::from));
    if options.uneven_cpu {
        simulation.set_uneven_cpu();
    }
    if let Some(scenario) = options.scenario {
        if options.readiness {
            let ready_ms = simulation.start_under_attack(scenario);
            return vec![ready_ms.map_or("not ready".into(), |ms| format!("ready after {ms} ms"))];
        }
        simulation.start_attack(scenario, 1_000 * u64::from(options.seconds.max(1)));
    }
    let change_count = usize::from(options.membership_changes).min(member_count / 4);
    let mut changes = (change_count > 0).then(|| simulation.plan_membership_changes(change_count));
    let (start_ms, mut samples) = (simulation.now_ms, Vec::new());
    let mut isolated = Default::default();
    simulation.take_traffic();
    for second in 0..options.seconds {
        let is_burst = options.bursts && (10..12).contains(&(second % 20));
        simulation.rate = options.rate * if is_burst { 10 } else { 1 };
        if options.network == NetworkPreset::Congested {
            simulation.links.shape.move_congestion(simulation.now_ms - start_ms);
        }
        changes.iter_mut().for_each(|changes| simulation.advance_membership_changes(changes));
        for &index in options.vanish.iter().filter(|_| second == VANISH_SECOND) {
            simulation.members[index].siblings.has_leader_failed = true;
        }
        if second == OUTAGE_SECONDS.start {
            isolated = simulation.start_outage(options.outage);
        } else if second == OUTAGE_SECONDS.end {
            simulation.end_outage();
        }
        simulation.run_for(1_000);
        samples.push(simulation.take_traffic());
    }
    let window_starts_ms = (start_ms..simulation.now_ms).step_by(WINDOW_MS as usize);
    let used_cores = simulation.cores.used_us as f64 / (1e6 * f64::from(options.seconds));
    simulation.rate = 0;
    simulation.run_for(RECOVERY_MS);
    let window_p99s_ms = window_starts_ms.map(|start_ms| {
        let window_ms = start_ms..start_ms + WINDOW_MS;
        simulation.compute_finality(|payment| window_ms.contains(&payment.scheduled_ms)).p99_ms
    });
    let mut lines = vec![
        format!("finality: {}", simulation.compute_finality(|_| true)),
        format!("p99 in ms by 10 s window: {:?}", Vec::from_iter(window_p99s_ms)),
        format!("modelled CPU time: {used_cores:.1} cores"),
    ];
    let (p99_ms, payer) =
        simulation.workload.find_worst_payer_window(simulation.now_ms, start_ms, WINDOW_MS);
    lines.push(format!("worst p99 of a payer in a window: {p99_ms} ms, for payer {payer}"));
    lines.extend(changes.map(|MembershipChanges { finished_count, .. }| {
        let failed_count = simulation.failed_submission_count;
        format!("{finished_count} membership changes finished, and {failed_count} calls failed")
    }));
    lines.extend(simulation.adversary.iter().map(|it| format!("attacks: {:?}", it.attack_counts)));
    for &index in &options.vanish {
        let sent = simulation.compute_finality(|payment| payment.payer == index);
        let received = simulation.compute_finality(|payment| payment.payee == index);
        lines.push(format!("member {index} sent: {sent}; received: {received}"));
    }
    if !isolated.is_empty() {
        let end_ms = start_ms + 1_000 * u64::from(options.seconds);
        let p99s_ms = (start_ms..end_ms).step_by(OUTAGE_WINDOW_MS as usize).map(|start_ms| {
            simulation.compute_finality_without(&isolated, start_ms, OUTAGE_WINDOW_MS).p99_ms
        });
        lines
            .push(format!("p99 of the other members by 2 s window: {:?}", Vec::from_iter(p99s_ms)));
    }
    let shape = &simulation.links.shape;
    lines.extend((0..shape.paths.len()).map(|site| {
        let finality = simulation.compute_finality(|payment| {
            [payment.payer, payment.payee].map(|member| shape.get_site(member)) == [site; 2]
        });
        format!("within site {}: {finality}", site + 1)
    }));
    lines.extend(summarize_traffic(&samples, member_count));
    if options.timeline {
        lines.extend(samples.iter().map(|sample| simulation.describe_second(sample)));
    }
    lines
}

#[derive(Clone, Copy, Debug)]
enum Disturbance {
    /// 30 times the load.
    Overload,
    SiteOutage,
    /// The paths of one site carry less than the load.
    SiteCongestion,
    /// A fifth of the machines carry less than the load.
    MachineCongestion,
}

/// Runs the peak load on an uneven network that `seed` draws, and disturbs it for some seconds.
/// Requires normal finality from 5 s after the disturbance, and no backlog 5 s after the load.
/// Does so without pipelining, and then with it.
pub fn check_recovery(seed: u64, member_count: Option<usize>) -> Result<Report, Violation> {
    let mut report = check_recovery_with_window(seed, member_count, 1)?;
    report.merge_counts(&check_recovery_with_window(seed, member_count, MAX_LOCKED_HEADERS)?);
    Ok(report)
}

fn check_recovery_with_window(
    seed: u64,
    member_count: Option<usize>,
    window: usize,
) -> Result<Report, Violation> {
    let _span = tracing::info_span!("run", window).entered();
    let rng = &mut SimulationRng::seed_from_u64(!seed);
    let member_count = member_count.unwrap_or(choose(rng, &[25, 31, 40]));
    // A cycle can be five times as short as on three sites, which adds headers to the bundles.
    let load_kbit_s = 2 * LOAD_KBIT_S_PER_MEMBER * member_count as u64;
    let shape = NetworkShape::from_rng(rng, member_count, load_kbit_s);
    tracing::info!(?shape);
    let mut config = Config::create_fault_free(seed, member_count);
    config.tuning.max_pending_batches = window;
    let mut simulation = LoadSimulation::start(config, shape.clone());
    let rate = RATE_PER_MEMBER * member_count as u64;
    simulation.rate = rate;
    simulation.run_for(WINDOW_MS);
    // Later payments may still be under way when the disturbance begins.
    let normal_end_ms = simulation.now_ms - 3_000;

    use Disturbance::{MachineCongestion, Overload, SiteCongestion, SiteOutage};
    let disturbance = choose(rng, &[Overload, SiteOutage, SiteCongestion, MachineCongestion]);
    let site = shape.get_site(rng.random_range(0..member_count));
    let duration_ms =
        rng.random_range(1_000..if matches!(disturbance, Overload) { 3_000 } else { 12_000 });
    let links = &mut simulation.links.shape;
    match disturbance {
        Overload => simulation.rate *= 30,
        SiteOutage => simulation.set_connectivity(|first, second| {
            (shape.get_site(first) == site) == (shape.get_site(second) == site)
        }),
        SiteCongestion => (0..shape.paths.len()).filter(|&other| other != site).for_each(|other| {
            links.paths[site][other].site_kbit_s = Some(load_kbit_s / 2);
            links.paths[other][site].site_kbit_s = Some(load_kbit_s / 2);
        }),
        MachineCongestion => {
            links
                .machines
                .iter_mut()
                .step_by(5)
                .for_each(|machine| machine.kbit_s = load_kbit_s / 2);
        }
    }
    tracing::info!(ms = simulation.now_ms, ?disturbance, site, duration_ms);
    simulation.run_for(duration_ms);
    (simulation.rate, simulation.links.shape) = (rate, shape);
    simulation.set_connectivity(|_, _| true);
    let recovered_ms = simulation.now_ms + RECOVERY_MS;
    simulation.run_for(2 * RECOVERY_MS);
    simulation.rate = 0;
    simulation.run_for(RECOVERY_MS - 1_000);
    // Gossip and audits go on, so a single sample could find one of those in a queue that has drained.
    let mut backlogged_members = Vec::from_iter(0..member_count);
    for _ in 0..10 {
        simulation.run_for(100);
        backlogged_members.retain(|&member| simulation.links.count_backlog_bytes(member) > 0);
    }

    let normal = simulation.compute_finality(|payment| payment.scheduled_ms < normal_end_ms);
    let recovered = simulation.compute_finality(|payment| payment.scheduled_ms >= recovered_ms);
    let overall = simulation.compute_finality(|_| true);
    require!(normal.p99_ms < 2_000, Backlog, "finality before the disturbance is {normal}");
    // Aggregators differ in their distances, and one lost packet costs up to 500 ms.
    require!(
        recovered.p99_ms <= normal.p99_ms * 3 / 2 + 500 && overall.unfinished_count == 0,
        Backlog,
        "with a window of {window}, finality is {normal} before {disturbance:?}, {recovered} after it, and {overall} overall"
    );
    require!(
        backlogged_members.is_empty(),
        Backlog,
        "the queues of {backlogged_members:?} do not drain"
    );
    let failed_count = simulation.failed_submission_count;
    require!(failed_count == 0, Backlog, "{failed_count} submissions failed and were repeated");
    let mut report = Report::default();
    report.add_count("payment received", overall.payment_count as u64);
    Ok(report)
}
