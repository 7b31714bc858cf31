//! `kupari release`.

pub use super::cancel::Args;

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let client = args.connection.create_client()?;
    let payment = client.call(|node| node.release_payment(&args.id)).await?;
    let status = payment.status;
    args.print_payment(payment)?;
    anyhow::ensure!(!status.is_failed(), "the payment is {status}, so its release has no effect");
    Ok(())
}
