//! `kupari end-abstention`.

use anyhow::{Result, ensure};
use kupari_client::NodeClient;

use crate::connection::ConnectionArgs;

#[derive(clap::Args)]
pub struct Args {
    /// Confirm that the member may count as one of the faulty members that the network tolerates.
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    ensure!(
        args.yes,
        "afterwards, the member may contradict an endorsement that it has forgotten; pass --yes to \
         confirm"
    );
    args.connection.create_client()?.call(NodeClient::end_abstention).await?;
    println!("the member endorses every payer again");
    Ok(())
}
