//! `kupari demo`.

use anyhow::{Context, bail};
use kupari_devnet::{Launcher, create_demo, run_demo};
use tokio::signal::unix::{SignalKind, signal};

#[derive(clap::Args)]
pub struct Args {
    /// Keep the network's directory, with its logs. It is always kept after a failure.
    #[arg(long)]
    keep: bool,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut hangup = signal(SignalKind::hangup())?;
    let mut directory = tempfile::TempDir::with_prefix("kupari-demo-")?;
    let launcher = Launcher { executable: std::env::current_exe()?, is_detached: false };
    let devnet = create_demo(directory.path(), launcher)?;
    let print = |line: String| println!("{line}");
    let result = tokio::select! {
        biased;
        _ = interrupt.recv() => None,
        _ = terminate.recv() => None,
        _ = hangup.recv() => None,
        result = run_demo(&devnet, &print) => Some(result),
    };
    devnet.down()?;
    let Some(result) = result else { bail!("interrupted; every process is stopped") };
    directory.disable_cleanup(args.keep || result.is_err());
    result
        .with_context(|| format!("the demo failed; logs are in {}", directory.path().display()))?;
    print("\nEvery process is stopped. Next: kupari devnet up --directory DIR --members 4".into());
    if args.keep {
        print(format!("Logs and data: {}", directory.path().display()));
    }
    Ok(())
}
