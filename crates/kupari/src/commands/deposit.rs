//! `kupari deposit`.

mod spellings;

use std::time::Duration;

use anyhow::Result;
use kupari_client::LedgerError;
use kupari_client::amount::{format_decimal, parse_decimal};
use kupari_types::AccountId;
use kupari_types::ledger::{AccountStatus, Transaction};
use kupari_types::text::{decompose_text, may_have_equivalent, normalize_text};
use serde_json::json;

use crate::ledger_session::{LedgerArgs, LedgerSession, MemberArgs};
use spellings::{compute_id_digest, find_used_spelling};

/// How long the account's status may delay the output of a confirmed deposit.
const STATUS_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    transfer: TransferArgs,
    #[command(flatten)]
    member: MemberArgs,
}

/// The options of a deposit or a credit.
#[derive(clap::Args)]
pub struct TransferArgs {
    /// The amount, with at most two decimal places, such as 1250.50.
    #[arg(long, value_parser = parse_decimal, allow_negative_numbers = true)]
    amount: u64,
    /// The idempotency key: a repeat with the same id never moves funds again. Random by default.
    #[arg(long)]
    id: Option<String>,
    #[command(flatten)]
    pub ledger: LedgerArgs,
}

impl TransferArgs {
    /// Executes a credit to `credited_member`, or else a deposit, and prints that the `kind` is in the
    /// state that `describe_state` then returns.
    pub async fn execute_transfer(
        &self,
        session: &LedgerSession<'_>,
        kind: &str,
        describe_state: impl AsyncFnOnce() -> &'static str,
        credited_member: Option<AccountId>,
    ) -> Result<()> {
        let id = self.id.clone().unwrap_or_else(|| hex::encode(rand::random::<[u8; 12]>()));
        // Printed first, so that an interrupted command can be repeated safely.
        eprintln!("submitting the {kind} with --id {id:?}");
        let mut spelling = id.clone();
        if may_have_equivalent(&id) {
            let used_ids = session.list_transfer_ids(credited_member, self.amount).await?;
            spelling = find_used_spelling(&id, &used_ids)?.unwrap_or(spelling);
        }
        let transaction = create_transaction(credited_member, &spelling, self.amount);
        let height = session.execute_transaction(&transaction).await.map_err(|error| {
            let context = match error.downcast_ref() {
                Some(LedgerError::Rejected { .. }) => format!("{kind} {id:?} is rejected"),
                _ => format!(
                    "{kind} {id:?} is not confirmed and may yet be executed; repeat the command \
                     with --id {id:?}, which cannot move funds twice"
                ),
            };
            error.context(context)
        })?;
        if self.ledger.json {
            let amount = self.amount.to_string();
            println!("{}", json!({ "id": id, "amount_minor": amount, "height": height }));
        } else {
            let state = describe_state().await;
            println!("{kind} of {} is {state} as of block {height}", format_decimal(self.amount));
        }
        Ok(())
    }
}

fn create_transaction(credited_member: Option<AccountId>, id: &str, amount: u64) -> Transaction {
    let spellings = [normalize_text(id), id.into(), decompose_text(id)];
    let ids = spellings.map(|spelling| compute_id_digest(&spelling));
    match credited_member {
        _ if ids != [ids[0]; 3] => Transaction::AliasedTransfer { credited_member, ids, amount },
        Some(member) => Transaction::Credit { id: ids[0], member, amount },
        None => Transaction::Deposit { id: ids[0], amount },
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Args { transfer, member }: Args) -> Result<()> {
    let setup = member.load_setup()?;
    let session = LedgerSession::for_member(&transfer.ledger, &setup)?;
    let describe_state =
        async || match tokio::time::timeout(STATUS_TIMEOUT, session.get_view()).await {
            Ok(Ok(view)) => match view.get_account(setup.member).status {
                AccountStatus::Active => "spendable",
                _ => "not spendable, because the account is closing or closed. It is executed",
            },
            _ => "executed",
        };
    transfer.execute_transfer(&session, "deposit", describe_state, None).await
}
