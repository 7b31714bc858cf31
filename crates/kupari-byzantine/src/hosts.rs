//! Plays a scenario in a devnet over several hosts. Each host derives the same plan from the same options.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use humantime::{parse_duration, parse_rfc3339_weak};
use kupari_devnet::{BenchOptions, Devnet, Launcher, run_bench};
use kupari_files::{Address, read_json, write_json};
use kupari_sim::Scenario;

use crate::evidence::Evidence;
use crate::experiment::{check_report, wait_for_load_start};
use crate::plan::{PLAN_FILE, Plan, assign_scenario, find_turn_start_ms, list_turns};

const READY_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Chooses the Byzantine members, and starts this directory's processes. Run it once in a new copy of
    /// every host's directory and of the load directory, with the same options.
    Up {
        /// The copy.
        #[arg(long)]
        directory: PathBuf,
        /// The attack.
        #[arg(long, value_enum)]
        scenario: Scenario,
        /// The load starts with the first turn from this UTC time, such as 2027-01-31T12:00:00.
        #[arg(long, value_parser = parse_rfc3339_weak)]
        start_time: SystemTime,
        /// How long to offer payments.
        #[arg(long, default_value = "60s", value_parser = parse_duration)]
        duration: Duration,
        /// The seed of the attacks.
        #[arg(long, default_value_t = 0)]
        seed: u64,
    },
    /// Waits for the start time, and benchmarks the honest members.
    Bench {
        /// The load directory.
        #[arg(long)]
        directory: PathBuf,
        /// Payments per second among the honest members.
        #[arg(long, default_value_t = 1_000)]
        rate: u32,
        /// Run the clients on these `kupari bench-worker` processes, which must start after `up`.
        #[arg(long = "worker", value_name = "HOST:PORT", value_delimiter = ',')]
        workers: Vec<Address>,
        /// Skip the settlement and the check of the ledger's balances.
        #[arg(long)]
        no_settle: bool,
        /// Save everything that the clients sent and saw, as JSON Lines.
        #[arg(long, value_name = "FILE")]
        history: Option<PathBuf>,
        /// Print the result as JSON.
        #[arg(long)]
        json: bool,
    },
    /// Prints the attacks of this host's Byzantine members and the bans by its honest ones, as JSON.
    Report {
        /// The host's directory.
        #[arg(long)]
        directory: PathBuf,
    },
}

#[tokio::main(worker_threads = 4)]
pub async fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Up { directory, scenario, start_time, duration, seed } => {
            let devnet = open_devnet(&directory)?;
            let start_ms = start_time.duration_since(UNIX_EPOCH)?.as_millis() as u64;
            let start_ms = find_turn_start_ms(start_ms);
            let (ranking, count) =
                (list_turns(&devnet, start_ms), devnet.membership().committee.fault_tolerance());
            let behaviors = assign_scenario(&devnet, ranking, count, scenario, seed);
            start_processes(devnet, &Plan::new(behaviors, seed, start_ms, duration)).await
        }
        Command::Bench { directory, rate, workers, no_settle, history: history_file, json } => {
            let (devnet, plan) = open_plan(&directory)?;
            let options = BenchOptions::new(rate, plan.load_duration);
            let options = BenchOptions { workers, should_settle: !no_settle, ..options };
            devnet.wait_until_ready(&devnet.list_nodes(), READY_TIMEOUT).await?;
            wait_for_load_start(&plan).await;
            let (report, history) = run_bench(&devnet, &options).await?;
            match json {
                true => println!("{}", serde_json::to_string(&report)?),
                false => print!("{report}"),
            }
            if let Some(path) = history_file {
                history.save(&path).with_context(|| format!("cannot write {}", path.display()))?;
            }
            check_report(&report, false)
        }
        Command::Report { directory } => {
            let (devnet, plan) = open_plan(&directory)?;
            let evidence = Evidence::collect(&devnet, &plan).await?;
            println!("{}", serde_json::to_string(&evidence)?);
            evidence.check_violations()
        }
    }
}

fn open_devnet(directory: &Path) -> Result<Devnet> {
    let launcher = Launcher { executable: std::env::current_exe()?, is_detached: true };
    let devnet = Devnet::open(directory, launcher)?;
    ensure!(
        devnet.options().layout.is_some(),
        "{} was created without --hosts",
        directory.display()
    );
    Ok(devnet)
}

fn open_plan(directory: &Path) -> Result<(Devnet, Plan)> {
    let devnet = open_devnet(directory)?;
    let plan =
        read_json(&directory.join(PLAN_FILE)).context("run `hosts up` in this directory first")?;
    Ok((devnet, plan))
}

async fn start_processes(devnet: Devnet, plan: &Plan) -> Result<()> {
    let plan_file = devnet.directory().join(PLAN_FILE);
    // A Byzantine member has forgotten its chain, so a second run would be another attack.
    ensure!(!plan_file.exists(), "{} exists; use a new copy of the directory", plan_file.display());
    write_json(&plan_file, plan)?;
    let devnet = devnet.with_external_members(plan.behaviors.keys().copied().collect())?;
    if devnet.has_processes() {
        devnet.start_external_members("member")?;
        devnet.up().await?;
    }
    Ok(())
}
