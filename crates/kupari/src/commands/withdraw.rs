//! `kupari withdraw`.

use kupari_types::Genesis;

use super::pay::{PaymentDetails, SubmitOptions, submit_single_payment};

#[derive(clap::Args)]
pub struct Args {
    /// The amount, with at most two decimal places, such as 1250.50.
    #[arg(long, value_parser = super::pay::parse_payment_amount, allow_negative_numbers = true)]
    amount: u64,
    #[command(flatten)]
    details: PaymentDetails,
    #[command(flatten)]
    options: SubmitOptions,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let payee = Genesis::LEDGER_NAME.to_owned();
    submit_single_payment(payee, args.amount, args.details, &args.options).await
}
