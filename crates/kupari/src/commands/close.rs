//! `kupari close`.

use anyhow::{Context, Result, ensure};
use kupari_types::ledger::Transaction;
use kupari_types::ledger::api::Account;

use crate::ledger_session::{LedgerArgs, LedgerSession, MemberArgs};

#[derive(clap::Args)]
pub struct Args {
    /// Confirm that the member can never pay again.
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    member: MemberArgs,
    #[command(flatten)]
    ledger: LedgerArgs,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let setup = args.member.load_setup()?;
    let name = &setup.config.member;
    ensure!(args.yes, "closing the account of {name} cannot be undone; pass --yes to confirm");
    let session = LedgerSession::for_member(&args.ledger, &setup)?;
    session.execute_transaction(&Transaction::CloseAccount).await?;
    let account = Account::from_view(name, session.get_view().await?.get_account(setup.member));
    let closing_height = account.closing_height.context("the ledger does not show the closing")?;
    if args.ledger.json {
        println!("{}", serde_json::to_string(&account)?);
    } else {
        println!(
            "the ledger releases the funds of {name} once a quorum has reported on its chain, and by \
             block {closing_height} at the latest; if none of its nodes runs, \
             run kupari settle --config FILE to add the payments that it received"
        );
    }
    Ok(())
}
