//! `kupari approve`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kupari_client::amount::{format_decimal, parse_decimal};
use kupari_client::api::{ListedPayment, PaymentQuery, WaitingOn};
use kupari_client::spreadsheet::escape_formulas;
use kupari_client::{MemberClient, NodeClient};
use kupari_types::text::normalize_text;
use serde_json::json;

use super::pay::print_submission;
use crate::atomic_request::{confirm_total, list_payments, print_row};
use crate::connection::ConnectionArgs;
use crate::payment_run::{Accepted, format_payer, read_unpaid_ids};

/// With the longest ids, a request stays below nginx's default limit of 1 MiB, unless it has a larger
/// atomic request, whose submission was larger still.
const CHUNK_ID_COUNT: usize = 4_000;

#[derive(clap::Args)]
pub struct Args {
    /// The id of a payment that waits on approval. `kupari payments --waiting-on approval` lists them.
    #[arg(long, required_unless_present = "result_file", conflicts_with = "result_file")]
    id: Option<String>,
    /// The result file of a payment run. Approves each of its payments that waits on approval.
    #[arg(long, value_name = "FILE")]
    result_file: Option<PathBuf>,
    /// Approve nothing unless the payments add up to this decimal amount. With --id, it replaces the
    /// question before the approval of a whole atomic request.
    #[arg(long, value_name = "AMOUNT", value_parser = parse_decimal)]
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
    let payment = match confirm_total(&client, id, "approve", args.control_total).await? {
        Some(total) => client.call(|node| node.approve_atomic_request(id, total)).await?,
        None => client.call(|node| node.approve_payment(id)).await?,
    };
    let status = payment.status;
    print_submission(&Accepted { payment, replayed: Some(false) }, args.json)?;
    ensure!(!status.is_failed(), "the payment is {status}, so its approval has no effect");
    Ok(())
}

/// The file supplies only the ids. The payees and amounts that the approver sees are the member's.
async fn approve_run(args: &Args, client: &MemberClient, path: &Path) -> Result<()> {
    ensure!(path.is_file(), "--result-file {} is not a file", path.display());
    let payer = format_payer(&client.call(NodeClient::get_status).await?);
    let run_ids = read_unpaid_ids(path, encoding_rs::UTF_8, &payer)
        .with_context(|| format!("cannot use {}", path.display()))?;
    let list_waiting = async || -> Result<(BTreeMap<_, _>, BTreeMap<_, _>)> {
        let query =
            PaymentQuery { waiting_on: Some(WaitingOn::Approval), ..PaymentQuery::default() };
        let waiting = list_payments(client, query).await?.into_iter();
        let waiting = waiting.filter_map(|payment| Some((payment.id.clone()?, payment)));
        Ok(waiting.partition(|(id, _)| run_ids.contains(&*normalize_text(&escape_formulas(id)))))
    };
    let (payments, others) = list_waiting().await?;
    ensure!(!payments.is_empty(), "no payment of {} waits on approval", path.display());
    check_atomic_requests(&payments, &others, path)?;
    let mut totals = BTreeMap::<_, (usize, u128)>::new();
    for payment in payments.values() {
        let (count, amount) = totals.entry(&payment.payee).or_default();
        (*count, *amount) = (*count + 1, *amount + u128::from(payment.amount_minor));
    }
    for (payee, (count, amount)) in &totals {
        eprintln!("{payee}: {count} payments, {}", format_decimal(*amount));
    }
    if let count @ 1.. = payments.values().filter(|it| it.private.suspended).count() {
        eprintln!(
            "warning: {count} payments are suspended, because a token that submitted, approved or \
             released them was revoked; check that they are genuine"
        );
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
    if !args.yes {
        // The question may have been open for hours.
        let (current, _) = list_waiting().await?;
        let is_unchanged = |(id, shown): (&String, &ListedPayment)| {
            current.get(id).is_some_and(|it| it.private.suspended == shown.private.suspended)
        };
        ensure!(
            payments.iter().all(is_unchanged),
            "some of these payments have changed since the question; nothing was approved"
        );
    }
    let mut approved_count = 0;
    for chunk in split_into_chunks(&payments) {
        let result = client.call(|node| node.approve_payments(&chunk)).await;
        result.with_context(|| format!("stopped after {approved_count} approvals"))?;
        approved_count += chunk.len();
    }
    match args.json {
        true => println!(
            "{}",
            json!({"approved_count": approved_count, "approved_minor": total.to_string()})
        ),
        false => println!("approved {summary}"),
    }
    Ok(())
}

/// Fails if an atomic request has some of the run's `payments`, and some of the `others`.
fn check_atomic_requests(
    payments: &BTreeMap<String, ListedPayment>,
    others: &BTreeMap<String, ListedPayment>,
    path: &Path,
) -> Result<()> {
    ensure!(
        payments
            .values()
            .all(|it| it.private.atomic_count.is_some() == it.private.atomic_id.is_some()),
        "upgrade the node, which cannot show the atomic request of {}",
        path.display()
    );
    let atomic_ids = BTreeSet::from_iter(payments.values().flat_map(|it| &it.private.atomic_id));
    let is_omitted = |it: &&ListedPayment| {
        it.private.atomic_id.as_ref().is_some_and(|id| atomic_ids.contains(id))
    };
    let omitted = Vec::from_iter(others.values().filter(is_omitted));
    omitted.iter().copied().for_each(print_row);
    ensure!(
        omitted.is_empty(),
        "{} lacks these {} payments, total {}, which are in one atomic request with its own; nothing \
         was approved",
        path.display(),
        omitted.len(),
        format_decimal(omitted.iter().map(|it| u128::from(it.amount_minor)).sum::<u128>())
    );
    Ok(())
}

/// Returns the ids of `payments`, in chunks that split no atomic request.
fn split_into_chunks(payments: &BTreeMap<String, ListedPayment>) -> Vec<Vec<String>> {
    let mut rows = Vec::from_iter(payments.iter().map(|(id, it)| (&it.private.atomic_id, id)));
    rows.sort();
    let mut chunks = Vec::<Vec<_>>::new();
    for group in rows.chunk_by(|left, right| left.0.is_some() && left.0 == right.0) {
        let ids = group.iter().map(|&(_, id)| id.clone());
        match chunks.last_mut().filter(|chunk| chunk.len() + group.len() <= CHUNK_ID_COUNT) {
            Some(chunk) => chunk.extend(ids),
            None => chunks.push(ids.collect()),
        }
    }
    chunks
}
