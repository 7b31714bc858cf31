//! `kupari release`.

use kupari_client::amount::parse_decimal;

use crate::atomic_request::confirm_total;

#[derive(clap::Args)]
#[group(id = "release")]
pub struct Args {
    #[command(flatten)]
    payment: super::cancel::Args,
    /// Release nothing unless the payments add up to this decimal amount. It replaces the question
    /// before the release of a whole atomic request.
    #[arg(long, value_name = "AMOUNT", value_parser = parse_decimal)]
    control_total: Option<u64>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Args { payment: args, control_total }: Args) -> anyhow::Result<()> {
    let (client, id) = (args.connection.create_client()?, &args.id);
    let payment = match confirm_total(&client, id, "release", control_total).await? {
        Some(total) => client.call(|node| node.release_atomic_request(id, total)).await?,
        None => client.call(|node| node.release_payment(id)).await?,
    };
    let status = payment.status;
    args.print_payment(payment)?;
    anyhow::ensure!(!status.is_failed(), "the payment is {status}, so its release has no effect");
    Ok(())
}
