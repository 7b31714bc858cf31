//! `kupari confirm`.

pub use super::cancel::Args;

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let client = args.connection.create_client()?;
    args.print_payment(client.call(|node| node.confirm_payment(&args.id)).await?)
}
