//! `kupari cancel`.

use std::io::{IsTerminal, stdin};
use std::time::Duration;

use kupari_client::api::{Payment, PaymentStatus};
use tokio::time::timeout;

use super::pay::print_submission;
use crate::atomic_request::{describe_request, print_request};
use crate::connection::ConnectionArgs;
use crate::payment_run::Accepted;
use crate::prompt::ask_confirmation;

/// A member may take a cancellation while it cannot answer a lookup.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);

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
    if let Ok(Ok(payment)) =
        timeout(LOOKUP_TIMEOUT, client.call(|node| node.get_payment(&args.id))).await
        && payment.status == PaymentStatus::Queued
        && let Some(summary) = describe_request(&payment)
    {
        if let Err(error) = print_request(&client, &payment).await {
            eprintln!("cannot list its payments: {error:#}");
        }
        // Cancelling pays nothing, and a script relies on it after a timeout.
        anyhow::ensure!(
            !stdin().is_terminal()
                || ask_confirmation(&format!("{summary}. Cancel all of them?"), "cancel")?,
            "not confirmed; nothing was cancelled"
        );
    }
    let payment = client.call(|node| node.cancel_payment(&args.id)).await?;
    if let Some(summary) = describe_request(&payment) {
        eprintln!("the whole atomic request is cancelled: {summary}");
    }
    args.print_payment(payment)
}
