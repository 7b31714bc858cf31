//! `kupari approve`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kupari_client::MemberClient;
use kupari_client::amount::{format_decimal, parse_decimal};
use kupari_client::api::{ListedPayment, PaymentQuery, WaitingOn};
use kupari_client::spreadsheet::escape_formulas;
use kupari_types::text::normalize_text;
use serde_json::json;

use super::pay::print_submission;
use crate::connection::ConnectionArgs;
use crate::payment_run::{Accepted, read_unpaid_ids};

/// With the longest ids, a request stays below nginx's default limit of 1 MiB.
const CHUNK_ID_COUNT: usize = 4_000;
const PAGE_LIMIT: u32 = 1_000;

#[derive(clap::Args)]
pub struct Args {
    /// The id of a payment that waits on approval. `kupari payments --waiting-on approval` lists them.
    #[arg(long, required_unless_present = "result_file", conflicts_with = "result_file")]
    id: Option<String>,
    /// The result file of a payment run. Approves each of its payments that waits on approval.
    #[arg(long, value_name = "FILE")]
    result_file: Option<PathBuf>,
    /// Approve nothing unless the run's waiting payments add up to this decimal amount.
    #[arg(long, value_name = "AMOUNT", value_parser = parse_decimal, conflicts_with = "id")]
    control_total: Option<u64>,
    /// Approve a run without asking for confirmation.
    #[arg(long)]
    yes: bool,
    /// Print the result as JSON, with amounts in minor units.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let client = args.connection.create_client()?;
    if let Some(path) = &args.result_file {
        return approve_run(&args, &client, path).await;
    }
    let id = args.id.as_deref().context("--id is required")?;
    let payment = client.call(|node| node.approve_payment(id)).await?;
    let status = payment.status;
    print_submission(&Accepted { payment, replayed: Some(false) }, args.json)?;
    ensure!(!status.is_failed(), "the payment is {status}, so its approval has no effect");
    Ok(())
}

/// The file supplies only the ids. The payees and amounts that the approver sees are the member's.
async fn approve_run(args: &Args, client: &MemberClient, path: &Path) -> Result<()> {
    ensure!(path.is_file(), "--result-file {} is not a file", path.display());
    let run_ids = read_unpaid_ids(path, encoding_rs::UTF_8)
        .with_context(|| format!("cannot read {}", path.display()))?;
    let mut payments = list_waiting_payments(client).await?;
    payments.retain(|id, _| run_ids.contains(&*normalize_text(&escape_formulas(id))));
    ensure!(!payments.is_empty(), "no payment of {} waits on approval", path.display());
    let mut totals = BTreeMap::<_, (usize, u128)>::new();
    for payment in payments.values() {
        let (count, amount) = totals.entry(&payment.payee).or_default();
        (*count, *amount) = (*count + 1, *amount + u128::from(payment.amount_minor));
    }
    for (payee, (count, amount)) in &totals {
        eprintln!("{payee}: {count} payments, {}", format_decimal(*amount));
    }
    let total: u128 = totals.values().map(|(_, amount)| amount).sum();
    let summary = format!("{} payments, total {}", payments.len(), format_decimal(total));
    if let Some(expected) = args.control_total.filter(|&expected| u128::from(expected) != total) {
        anyhow::bail!(
            "{summary}, but --control-total is {}; nothing was approved",
            format_decimal(expected)
        );
    }
    let question = format!("{summary}. Payments cannot be reversed. Approve?");
    ensure!(
        args.yes || crate::prompt::ask_confirmation(&question, "approve")?,
        "not confirmed; nothing was approved"
    );
    let ids = Vec::from_iter(payments.keys().cloned());
    for (index, chunk) in ids.chunks(CHUNK_ID_COUNT).enumerate() {
        let result = client.call(|node| node.approve_payments(chunk)).await;
        result.with_context(|| format!("stopped after {} approvals", index * CHUNK_ID_COUNT))?;
    }
    match args.json {
        true => println!(
            "{}",
            json!({"approved_count": ids.len(), "approved_minor": total.to_string()})
        ),
        false => println!("approved {summary}"),
    }
    Ok(())
}

/// Returns the payments that wait on approval, by id.
async fn list_waiting_payments(client: &MemberClient) -> Result<BTreeMap<String, ListedPayment>> {
    let waiting_on = Some(WaitingOn::Approval);
    let mut query = PaymentQuery { waiting_on, limit: Some(PAGE_LIMIT), ..PaymentQuery::default() };
    let mut payments = BTreeMap::new();
    loop {
        let page = client.call(|node| node.list_payments(&query)).await?;
        payments.extend(
            page.data.into_iter().filter_map(|payment| Some((payment.id.clone()?, payment))),
        );
        query.cursor = page.next_cursor;
        if query.cursor.is_none() {
            return Ok(payments);
        }
    }
}
