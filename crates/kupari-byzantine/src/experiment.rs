//! Starts a devnet with Byzantine members, benchmarks the honest ones, and checks the result.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use humantime::parse_duration;
use kupari_devnet::{
    BenchOptions, Devnet, DevnetOptions, Launcher, Load, Report, WorkloadOptions, read_faults,
    run_bench,
};
use kupari_files::write_json;
use kupari_node::clock::read_unix_time_ms;
use kupari_protocol::rank_relays;
use kupari_sim::{Behavior, Scenario};
use tempfile::TempDir;

use crate::evidence::Evidence;
use crate::plan::{
    DEFAULT_BUNDLE_RATE, DEFAULT_REQUEST_RATE, PLAN_FILE, Plan, assign_behaviors, assign_scenario,
    find_turn_start_ms, list_behaviors, list_turns,
};

/// The time allowed for the start of each member, before the turn of `--first-aggregators`.
const STARTUP_MS_PER_MEMBER: u64 = 100;
/// How much later than planned the load may start, and still meet a Byzantine relay.
const RELAY_RANKING_MARGIN_MS: u64 = 120_000;

#[derive(clap::Args)]
pub struct Args {
    /// The number of members.
    #[arg(long, value_name = "N", default_value_t = 31)]
    members: usize,
    /// The number of Byzantine members [default: the most that the protocol tolerates].
    #[arg(long, value_name = "K")]
    byzantine: Option<usize>,
    /// The attacks to distribute among them [default: all in docs/byzantine.md].
    #[arg(long, value_name = "LIST", value_delimiter = ',', hide_possible_values = true)]
    attacks: Vec<Behavior>,
    /// The attacks of the first aggregators in the ranking when the load starts, one each. These
    /// members count toward --byzantine.
    #[arg(long, value_name = "LIST", value_delimiter = ',', hide_possible_values = true)]
    first_aggregators: Vec<Behavior>,
    /// An attack on finality, which chooses the Byzantine members and what they do.
    #[arg(long, value_enum, conflicts_with_all = ["attacks", "first_aggregators"])]
    scenario: Option<Scenario>,
    /// Bundles per second that each `flood` member sends to every honest member.
    #[arg(long, default_value_t = DEFAULT_BUNDLE_RATE)]
    bundle_rate: u32,
    /// Requests per second that each `flood-requests` member sends.
    #[arg(long, default_value_t = DEFAULT_REQUEST_RATE)]
    request_rate: u32,
    /// Payments per second among the honest members.
    #[arg(long, default_value_t = 1_000)]
    rate: u32,
    /// How long to offer payments.
    #[arg(long, default_value = "60s", value_parser = parse_duration)]
    duration: Duration,
    /// Nodes per honest member [default: 3 for even members, 2 for odd ones].
    #[arg(long, value_name = "COUNT")]
    replicas: Option<u8>,
    /// The time between ledger blocks.
    #[arg(long, value_name = "DURATION", default_value = "5s", value_parser = parse_duration)]
    block_interval: Duration,
    /// Replaces every node's `max_direct_bytes`. With 0, every bundle goes through relays.
    #[arg(long, value_name = "BYTES")]
    max_direct_bytes: Option<usize>,
    /// Also run this fault schedule, as `kupari bench --faults` does.
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
    /// The seed of the workload and of the attacks. Keys and the ranking are new in every run.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Keep the network's data and logs here [default: a temporary directory, kept on failure].
    #[arg(long, value_name = "DIR")]
    directory: Option<PathBuf>,
    /// Print the result as JSON.
    #[arg(long)]
    json: bool,
}

#[tokio::main(worker_threads = 4)]
pub async fn run_experiment(mut args: Args) -> Result<()> {
    let behaviors = list_behaviors();
    let mut requested = args.attacks.iter().chain(&args.first_aggregators);
    if let Some(behavior) = requested.find(|behavior| !behaviors.contains(behavior)) {
        bail!("the attack {behavior:?} exists only in the simulator");
    }
    if args.attacks.is_empty() {
        args.attacks = behaviors;
    }
    let temporary_directory = TempDir::with_prefix("kupari-byzantine-")?;
    let directory = args.directory.as_deref().unwrap_or(temporary_directory.path());
    let options = DevnetOptions {
        replica_count: args.replicas,
        block_interval: args.block_interval,
        max_direct_bytes: args.max_direct_bytes,
        ..DevnetOptions::new(args.members)
    };
    let launcher = Launcher { executable: std::env::current_exe()?, is_detached: false };
    let devnet = Devnet::create(directory, &options, launcher)?;
    let plan = create_plan(&devnet, &args)?;
    write_json(&devnet.directory().join(PLAN_FILE), &plan)?;
    let devnet = devnet.with_external_members(plan.behaviors.keys().copied().collect())?;

    let result = tokio::select! {
        result = run_attacks(&devnet, &plan, &args) => result,
        _ = tokio::signal::ctrl_c() => Err(anyhow::Error::msg("interrupted")),
    };
    devnet.kill_all()?;
    devnet.down()?;
    if result.is_err() {
        eprintln!("the network's logs and data are in {}", devnet.directory().display());
        if args.directory.is_none() {
            drop(temporary_directory.keep());
        }
    }
    result
}

fn create_plan(devnet: &Devnet, args: &Args) -> Result<Plan> {
    let Args { first_aggregators, attacks, bundle_rate, request_rate, seed, .. } = args;
    let (min_count, max_count) =
        (first_aggregators.len(), devnet.membership().committee.fault_tolerance());
    let count = args.byzantine.unwrap_or(max_count);
    ensure!(
        (min_count..=max_count).contains(&count),
        "--byzantine is {count}, but must be at least the number of --first-aggregators \
         ({min_count}) and at most {max_count} for {} members",
        args.members
    );
    let start_ms =
        find_turn_start_ms(read_unix_time_ms() + STARTUP_MS_PER_MEMBER * args.members as u64);
    let ranking = list_turns(devnet, start_ms);
    // Two of each ranking, because an aggregator is never its own relay. The ranking may change
    // between now and the end of the load.
    let load_end_ms = start_ms + args.duration.as_millis() as u64;
    let first_relays = [read_unix_time_ms(), load_end_ms + RELAY_RANKING_MARGIN_MS]
        .map(|unix_ms| rank_relays(devnet.membership(), unix_ms).into_iter().take(2));
    let first_relays = Vec::from_iter(first_relays.into_iter().flatten());
    let behaviors = match args.scenario {
        Some(scenario) => assign_scenario(devnet, ranking, count, scenario, *seed),
        None => assign_behaviors(ranking, &first_relays, count, first_aggregators, attacks, *seed),
    };
    let plan = Plan::new(behaviors, *seed, start_ms, args.duration);
    Ok(Plan { bundle_rate: *bundle_rate, request_rate: *request_rate, ..plan })
}

async fn run_attacks(devnet: &Devnet, plan: &Plan, args: &Args) -> Result<()> {
    let workload = WorkloadOptions::new(args.rate, args.duration);
    let options = BenchOptions {
        load: Load::Generated(WorkloadOptions { seed: args.seed, ..workload }),
        faults: args.faults.as_deref().map(read_faults).transpose()?.unwrap_or_default(),
        ..BenchOptions::new(args.rate, args.duration)
    };
    tracing::info!("starting {} members, {} of them Byzantine", args.members, plan.behaviors.len());
    devnet.start_external_members("member")?;
    devnet.up().await?;
    if !args.first_aggregators.is_empty() || args.scenario.is_some() {
        wait_for_load_start(plan).await;
    }
    let (report, _) = run_bench(devnet, &options).await?;
    let evidence = Evidence::collect(devnet, plan).await?;
    if args.json {
        println!("{}", serde_json::json!({ "bench": report, "byzantine": evidence }));
    } else {
        print!("{report}{evidence}");
    }
    evidence.check_violations()?;
    check_report(&report, args.faults.is_some())
}

pub async fn wait_for_load_start(plan: &Plan) {
    match plan.load_start_ms.checked_sub(read_unix_time_ms()) {
        Some(delay_ms) => tokio::time::sleep(Duration::from_millis(delay_ms)).await,
        None => tracing::warn!(
            late_ms = read_unix_time_ms() - plan.load_start_ms,
            "the turn of the first aggregator began before the network was ready"
        ),
    }
}

pub fn check_report(report: &Report, has_faults: bool) -> Result<()> {
    ensure!(report.violation_count == 0, "found {} violations", report.violation_count);
    let exits = &report.resources.unexpected_exits;
    ensure!(exits.is_empty(), "the honest nodes {exits:?} exited");
    let unsaved_count = report.submitted_count - report.saved_count;
    ensure!(unsaved_count == 0 || has_faults, "{unsaved_count} payments were not saved");
    Ok(())
}
