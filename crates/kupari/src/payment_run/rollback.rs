//! Keeps a repeated run from paying the rows that were cancelled before a rollback of the member.
//!
//! A repeated row is normally answered with its earlier status. After a rollback, the member may
//! have forgotten a cancellation, and then takes the row as an order to pay. The payer may have made
//! that payment under another id meanwhile, so only a person can decide.

use std::collections::HashSet;

use futures_util::{StreamExt, TryStreamExt, stream};
use kupari_client::api::{Problem, Submission, WaitingOn};
use kupari_client::spreadsheet::escape_formulas;
use kupari_client::{MemberClient, NodeError};
use kupari_types::text::normalize_text;

use super::Row;
use super::checks::RowCheck;
use super::messages::RowMessages;

const CONCURRENT_CALL_COUNT: usize = 32;

/// Returns a message for each of `rows` that the member holds since a rollback, or has forgotten.
/// `unpaid_ids` are the ids, as a result file spells them, that it had accepted and not yet paid.
pub fn describe_rolled_back_rows(
    rows: &[Row],
    checks: &[RowCheck],
    unpaid_ids: &HashSet<String>,
) -> RowMessages {
    let mut messages = RowMessages::default();
    for (index, (row, check)) in rows.iter().zip(checks).enumerate() {
        let problem = match &check.existing {
            Some(existing) if existing.is_held => "is held",
            None if unpaid_ids.contains(&*normalize_text(&escape_formulas(row.id()))) => {
                "is in the result file, but the member has forgotten it"
            }
            _ => continue,
        };
        messages.insert(index, || format!("line {}: id {:?} {problem}", row.line, row.id()));
    }
    messages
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
pub fn is_hold(waiting_on: Option<WaitingOn>) -> bool {
    matches!(waiting_on, Some(WaitingOn::Confirmation | WaitingOn::Recovery))
}
