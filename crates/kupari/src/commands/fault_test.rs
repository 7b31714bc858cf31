//! `kupari fault-test`.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use kupari_devnet::{Devnet, FaultKind, FaultTestOptions, Launcher, run_fault_test};
use tokio_util::sync::CancellationToken;

use crate::interruption::run_interruptible;

#[derive(clap::Args)]
pub struct Args {
    /// A new directory for the devnet, its logs and transcript.json.
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// Fixes the faults and each client's choices, but not their timing.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of faults. Each takes about 3 s.
    #[arg(long, value_name = "N", default_value_t = 100)]
    fault_count: usize,
    /// The kinds of fault, separated by commas [default: all that keep the membership].
    #[arg(long, value_name = "KIND", value_delimiter = ',')]
    faults: Vec<FaultKind>,
    /// The number of members.
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = clap::value_parser!(u16).range(4..))]
    members: u16,
    /// The number of light accounts. They pay and are paid, and their nodes get the faults of one node too.
    #[arg(long, value_name = "N")]
    light_accounts: Option<u16>,
    /// Nodes per member [default: 3 for even members, 2 for odd ones].
    #[arg(long, value_name = "K")]
    replicas: Option<u8>,
    /// The number of payments that each member has in progress.
    #[arg(long, value_name = "N", default_value_t = 8)]
    clients: usize,
    /// The kupari binary to test, which may be of another version [default: this one].
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
    /// Print the result as JSON.
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<()> {
    let name = args.directory.display();
    ensure!(!Devnet::exists(&args.directory), "{name} already holds a devnet; use a new directory");
    let executable =
        args.binary.as_deref().map_or_else(std::env::current_exe, std::path::absolute)?;
    run_interruptible(move |cancellation| {
        let started = start_devnet(&executable, &args);
        let devnet = match Devnet::open(&args.directory, Launcher { executable, is_detached: true })
        {
            Ok(devnet) => devnet,
            Err(error) => return started.and(Err(error)),
        };
        let result = started.and_then(|()| test_devnet(&devnet, &args, cancellation));
        devnet.down().and(result)
    })
}

/// Lets `executable` write the devnet's files, in its own formats.
fn start_devnet(executable: &Path, args: &Args) -> Result<()> {
    let mut command = Command::new(executable);
    command.args([
        "devnet",
        "up",
        "--block-interval=250ms",
        "--settlement-interval=5s",
        "--directory",
    ]);
    command.arg(&args.directory).arg(format!("--members={}", args.members));
    command.args(args.light_accounts.map(|count| format!("--light-accounts={count}")));
    command.args(args.replicas.map(|count| format!("--replicas={count}"))).stdout(Stdio::null());
    let status =
        command.status().with_context(|| format!("cannot run {}", executable.display()))?;
    ensure!(status.success(), "kupari devnet up failed");
    Ok(())
}

#[tokio::main(worker_threads = 2)]
async fn test_devnet(devnet: &Devnet, args: &Args, cancellation: &CancellationToken) -> Result<()> {
    let fault_kinds =
        if args.faults.is_empty() { FaultKind::list_defaults() } else { args.faults.clone() };
    let options = FaultTestOptions {
        seed: args.seed,
        fault_count: args.fault_count,
        fault_kinds,
        client_count: args.clients,
    };
    let result = cancellation.run_until_cancelled(run_fault_test(devnet, &options)).await;
    let (report, transcript) = result.context("the test was interrupted")??;
    let path = devnet.directory().join("transcript.json");
    let mut file = BufWriter::new(
        File::create(&path).with_context(|| format!("cannot create {}", path.display()))?,
    );
    serde_json::to_writer(&mut file, &transcript)?;
    file.flush()?;
    if args.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        print!("{report}");
    }
    ensure!(
        report.violations.is_empty(),
        "promises were broken; the evidence is in {}",
        path.display()
    );
    Ok(())
}
