//! `kupari soak`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use humantime::parse_duration;
use kupari_devnet::{Devnet, SoakOptions, run_soak};

#[derive(clap::Args)]
pub struct Args {
    /// The directory of a fresh, running devnet. The results go into its subdirectory soak.
    #[arg(long, value_name = "DIR", env = "KUPARI_DEVNET")]
    directory: PathBuf,
    /// Payments per second.
    #[arg(long, default_value_t = 6_000)]
    rate: u32,
    /// The seed of the workload.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of members that are killed and never return.
    #[arg(long, value_name = "N", default_value_t = 20)]
    offline: usize,
    /// The duration of the load before the kill.
    #[arg(long, value_name = "DURATION", default_value = "15s", value_parser = parse_duration)]
    warmup: Duration,
    /// How long the three returning members stay down.
    #[arg(long, value_name = "DURATION", default_value = "1h", value_parser = parse_duration)]
    absence: Duration,
    /// The duration of the load after their restart.
    #[arg(long, value_name = "DURATION", default_value = "4m", value_parser = parse_duration)]
    return_duration: Duration,
    /// Give up on a returning member whose feed is incomplete this long after its restart.
    #[arg(long, value_name = "DURATION", default_value = "5m", value_parser = parse_duration)]
    catch_up_timeout: Duration,
}

// Few threads, because the benchmark shares the machine with the nodes that it measures.
#[tokio::main(worker_threads = 4)]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let Args { rate, seed, warmup, absence, return_duration, catch_up_timeout, .. } = args;
    let offline_count = args.offline;
    let options = SoakOptions {
        rate,
        seed,
        offline_count,
        warmup,
        absence,
        return_duration,
        catch_up_timeout,
    };
    let devnet = Devnet::open(&args.directory, super::create_launcher()?)?;
    let report = run_soak(&devnet, &options, &devnet.directory().join("soak")).await?;
    print!("{report}");
    let violation_count = report.bench.violation_count;
    ensure!(violation_count == 0, "the history has {violation_count} violations");
    Ok(())
}
