//! Keeps a repeated run from paying the rows that were cancelled before a rollback of the member.
//!
//! A repeated row is normally answered with its earlier status. After a rollback, the member may
//! have forgotten a cancellation, and then takes the row as an order to pay. The payer may have made
//! that payment under another id meanwhile, so only a person can decide.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use kupari_client::api::{Direction, PaymentQuery, PaymentStatus, Problem, Submission, WaitingOn};
use kupari_client::spreadsheet::escape_formulas;
use kupari_client::{MemberClient, NodeError};

use super::Row;

const PAGE_LIMIT: u32 = 1_000;
const CONCURRENT_CALL_COUNT: usize = 32;

/// Returns a message for each of `rows` that the member holds since a rollback, or has forgotten.
/// `unpaid_ids` are the ids, as a result file spells them, that it had accepted and not yet paid.
pub async fn describe_rolled_back_rows(
    client: &MemberClient,
    rows: &[Row],
    unpaid_ids: &HashSet<String>,
) -> Result<Vec<String>> {
    let (status, limit) = (Some(PaymentStatus::Queued), Some(PAGE_LIMIT));
    let queue =
        &search_payments(client, PaymentQuery { status, limit, ..PaymentQuery::default() }).await?;
    let describe_row = async |Row { line, payment }: &Row| {
        let id = &payment.id;
        let problem = match queue.get(id) {
            Some(&waiting_on) if is_hold(waiting_on) => "is held",
            None if unpaid_ids.contains(&*escape_formulas(id))
                && !is_id_known(client, id).await? =>
            {
                "is in the result file, but the member has forgotten it"
            }
            _ => return Ok::<_, NodeError>(None),
        };
        Ok(Some(format!("line {line}: id {id:?} {problem}")))
    };
    let messages = stream::iter(rows).map(describe_row).buffered(CONCURRENT_CALL_COUNT);
    Ok(messages.try_filter_map(async |message| Ok(message)).try_collect().await?)
}

/// Returns the ids among `results` that the member holds after a rollback.
pub fn list_held_ids(results: &[Result<Submission, Problem>]) -> Vec<String> {
    let payments = results.iter().flatten().map(|submission| &submission.payment);
    payments
        .filter(|payment| is_hold(payment.waiting_on))
        .map(|payment| payment.id.clone())
        .collect()
}

pub async fn confirm_payments(client: &MemberClient, ids: &[String]) -> Result<(), NodeError> {
    let confirm_payment =
        async |id: &String| client.call(|node| node.confirm_payment(id)).await.map(drop);
    stream::iter(ids).map(Ok).try_for_each_concurrent(CONCURRENT_CALL_COUNT, confirm_payment).await
}

/// `recovery` hides `confirmation`, so it counts too.
fn is_hold(waiting_on: Option<WaitingOn>) -> bool {
    matches!(waiting_on, Some(WaitingOn::Confirmation | WaitingOn::Recovery))
}

/// Searches, because a lookup of an unknown `id` has no answer while the member has forgotten ids.
async fn is_id_known(client: &MemberClient, id: &str) -> Result<bool, NodeError> {
    let query = PaymentQuery {
        id: Some(id.to_owned()),
        direction: Some(Direction::Outgoing),
        ..PaymentQuery::default()
    };
    Ok(!search_payments(client, query).await?.is_empty())
}

/// Returns what each payment that `query` selects waits on, by id.
async fn search_payments(
    client: &MemberClient,
    mut query: PaymentQuery,
) -> Result<HashMap<String, Option<WaitingOn>>, NodeError> {
    let mut payments = HashMap::new();
    loop {
        let page = client.call(|node| node.list_payments(&query)).await?;
        payments.extend(
            page.data.into_iter().filter_map(|payment| Some((payment.id?, payment.waiting_on))),
        );
        query.cursor = page.next_cursor;
        if query.cursor.is_none() {
            return Ok(payments);
        }
    }
}
