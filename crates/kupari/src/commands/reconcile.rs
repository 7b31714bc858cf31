//! `kupari reconcile`.

use anyhow::{Result, ensure};

use crate::connection::ConnectionArgs;

#[derive(clap::Args)]
pub struct Args {
    /// A payee that `kupari status` lists as unrecovered, or `ledger` for withdrawals. The member's own
    /// name stands for the cancelled, refused and expired ids that a rollback lost.
    #[arg(long, value_name = "NAME")]
    payee: String,
    /// Confirm that no client will repeat the id of an unrecovered payment to this payee.
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let payee = &args.payee;
    ensure!(
        args.yes,
        "afterwards, the id of an unrecovered payment to {payee:?} can be paid again; pass --yes to \
         confirm"
    );
    args.connection.create_client()?.call(|node| node.reconcile_payee(payee)).await?;
    println!("the unrecovered payments to {payee} are reconciled");
    Ok(())
}
