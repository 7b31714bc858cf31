//! Completes the receipt of a batch that was certified after its payer had lost its disks.
//!
//! A payee that stored the remittances has the only copy of the ids. If it is away at that time, it
//! later merges a cut beyond the batch, and never sees the certificate. So it keeps its part of the
//! batch, and the payer keeps the certificate and shows it with its answers to receipt queries.

use std::io;

use kupari_types::{AccountId, Head, HeaderBody, Receipt};

use crate::history::forgotten::{find_forgotten_head, find_uncertified_receipt};
use crate::history::{HistoryBody, HistoryRecord};
use crate::message::Direction::{Incoming, Outgoing};
use crate::message::ReceiptQuery;
use crate::state::Committed;
use crate::step::Step;

/// Keeps the member's own head, if it may certify payments that the history lacks.
pub(super) fn keep_forgotten_head(step: &mut Step) {
    let state = step.state();
    if let Some(head) = state.cut().get_head(step.member)
        && (head.header().has_payments() || head.header().is_seal())
        && state.sum_uncovered(Outgoing) > 0
    {
        step.record(HistoryRecord::AppendHistory(HistoryBody::ForgottenHead(head.clone())));
    }
}

/// Returns the first forgotten head that the `query` of `payee` may be about.
pub(crate) fn find_queried_head(
    committed: &mut Committed<'_>,
    payee: AccountId,
    query: ReceiptQuery,
) -> io::Result<Option<Head>> {
    let has_lost_receipts = committed.state.get_uncovered_amount(Outgoing, payee) > 0
        || committed.state.get_gap(Outgoing, payee).is_some();
    if query.direction == Incoming && has_lost_receipts {
        return find_forgotten_head(committed.history, query.from_sequence);
    }
    Ok(None)
}

/// Returns the receipt that the unverified `head` completes, if there is one. Its payer is a member.
pub(crate) fn complete_receipt(
    step: &Step,
    committed: &mut Committed<'_>,
    head: &Head,
) -> io::Result<Option<Receipt>> {
    let (payer, payee) = (head.header().payer, step.member);
    let index = match head.header().body {
        HeaderBody::Seal { previous_index } => previous_index,
        _ => head.header().index,
    };
    let state = step.state();
    let is_complete = state.get_uncovered_amount(Incoming, payer) == 0
        && state.get_coverage(Incoming, payer).hole.is_none();
    if !is_complete
        && !state.imported_receipts().contains_key(&(payer, index))
        && let Some(kept) = find_uncertified_receipt(committed.history, payer, index)?
        && let Head { certified, signature } =
            head.certify_previous(&kept.header).unwrap_or_else(|| head.clone())
        && certified.header == kept.header
    {
        let (chunks, remittances) = (kept.chunks, Some(kept.remittances));
        return Ok(Some(Receipt { certified, signature, payee, chunks, remittances }));
    }
    Ok(None)
}
