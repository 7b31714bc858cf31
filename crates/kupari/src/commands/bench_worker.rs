//! `kupari bench-worker`.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Context;
use kupari_devnet::{Devnet, run_worker};
use tokio::net::TcpListener;

#[derive(clap::Args)]
pub struct Args {
    /// A copy of the devnet's load directory. Only a coordinator with the same tokens is served.
    #[arg(long, value_name = "DIR", env = "KUPARI_DEVNET")]
    directory: PathBuf,
    /// Where to wait for `kupari bench --worker`. Port 0 takes a free port.
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:9900")]
    listen: SocketAddr,
}

#[tokio::main]
pub async fn run(Args { directory, listen }: Args) -> anyhow::Result<()> {
    let devnet = Devnet::open(&directory, super::create_launcher()?)?;
    devnet.check_all_tokens()?;
    let listener = TcpListener::bind(listen).await;
    let listener = listener.with_context(|| format!("cannot listen on {listen}"))?;
    println!("listening on {}", listener.local_addr()?);
    run_worker(devnet, listener).await
}
