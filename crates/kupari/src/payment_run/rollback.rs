//! Keeps a repeated run from paying the rows that were cancelled before a rollback of the member.
//!
//! A repeated row is normally answered with its earlier status. After a rollback, the member may
//! have forgotten a cancellation, and then takes the row as an order to pay. The payer may have made
//! that payment under another id meanwhile, so only a person can decide.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use kupari_client::MemberClient;
use kupari_client::api::{ErrorCode, PaymentQuery, PaymentStatus, WaitingOn};
use kupari_client::spreadsheet::escape_formulas;

use super::Row;

const PAGE_LIMIT: u32 = 1_000;
const CONCURRENT_LOOKUP_COUNT: usize = 32;

/// Returns a message for each of `rows` that the member holds since a rollback, or has forgotten.
/// `unpaid_ids` are the ids, as a result file spells them, that it had accepted and not yet paid.
pub async fn describe_rolled_back_rows(
    client: &MemberClient,
    rows: &[Row],
    unpaid_ids: &HashSet<String>,
) -> Result<Vec<String>> {
    let queue = &fetch_queue(client).await?;
    let describe_row = async |Row { line, payment }: &Row| {
        let id = &payment.id;
        let problem = match queue.get(id) {
            // `recovery` hides `confirmation`, and a submission confirms the payment all the same.
            Some(Some(WaitingOn::Confirmation | WaitingOn::Recovery)) => "is held",
            None if unpaid_ids.contains(&*escape_formulas(id)) => {
                match client.call(|node| node.get_payment(id)).await {
                    Err(error) if error.code() == Some(ErrorCode::NotFound) => {
                        "is in the result file, but the member has forgotten it"
                    }
                    result => return result.map(|_| None),
                }
            }
            _ => return Ok(None),
        };
        Ok(Some(format!("line {line}: id {id:?} {problem}")))
    };
    let messages = stream::iter(rows).map(describe_row).buffered(CONCURRENT_LOOKUP_COUNT);
    Ok(messages.try_filter_map(async |message| Ok(message)).try_collect().await?)
}

/// Returns what each queued payment waits on, by id.
async fn fetch_queue(client: &MemberClient) -> Result<HashMap<String, Option<WaitingOn>>> {
    let status = Some(PaymentStatus::Queued);
    let mut query = PaymentQuery { status, limit: Some(PAGE_LIMIT), ..PaymentQuery::default() };
    let mut queue = HashMap::new();
    loop {
        let page = client.call(|node| node.list_payments(&query)).await?;
        queue.extend(page.data.into_iter().filter_map(|it| Some((it.id?, it.waiting_on))));
        query.cursor = page.next_cursor;
        if query.cursor.is_none() {
            return Ok(queue);
        }
    }
}
