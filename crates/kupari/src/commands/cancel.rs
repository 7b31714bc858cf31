//! `kupari cancel`.

use kupari_client::api::Payment;

use super::pay::print_submission;
use crate::connection::ConnectionArgs;
use crate::payment_run::Accepted;

#[derive(clap::Args)]
pub struct Args {
    /// The id of a queued payment. `kupari payments --status queued` lists them.
    #[arg(long)]
    pub(super) id: String,
    /// Print the result as JSON, with amounts in minor units.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    pub(super) connection: ConnectionArgs,
}

impl Args {
    pub(super) fn print_payment(&self, payment: Payment) -> anyhow::Result<()> {
        print_submission(&Accepted { payment, replayed: Some(false) }, self.json)
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let client = args.connection.create_client()?;
    args.print_payment(client.call(|node| node.cancel_payment(&args.id)).await?)
}
