//! `kupari cancel`.

use super::pay::print_submission;
use crate::connection::ConnectionArgs;
use crate::payment_run::Accepted;

#[derive(clap::Args)]
pub struct Args {
    /// The id of a queued payment. `kupari payments --status queued` lists them.
    #[arg(long)]
    id: String,
    /// Print the result as JSON, with amounts in minor units.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let client = args.connection.create_client()?;
    let payment = client.call(|node| node.cancel_payment(&args.id)).await?;
    print_submission(&Accepted { payment, replayed: Some(false) }, args.json)
}
