//! Completes the receipt of a batch that was certified after its payer had lost its disks.
//!
//! A payee that stored the remittances has the only copy of the ids. If it is away at that time, it
//! later merges a cut beyond the batch, and never sees the certificate. So it keeps its part of the
//! batch, and the payer keeps the certificate and shows it with its answers to receipt queries.
//! If a seal executed the batch, every member keeps that seal for the payee.

use std::io;
use std::sync::Arc;

use kupari_types::{AccountId, Head, MAX_LOCKED_HEADERS, Receipt, get_generation};
use rand::seq::IndexedRandom;

use crate::feed::state::imports::get_import_key;
use crate::history::forgotten::{
    find_last_uncertified_header, find_uncertified_receipt, get_certified_index,
    list_forgotten_heads, list_released_ancestors,
};
use crate::history::query::has_remittances;
use crate::history::{HistoryBody, HistoryRecord, HistoryStore};
use crate::message::Direction::{Incoming, Outgoing};
use crate::message::{FeedMessage, ReceiptQuery};
use crate::state::Committed;
use crate::step::Step;

/// The number of random members that get each query for a seal.
const SEAL_QUERY_PEER_COUNT: usize = 8;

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

/// Returns a window of the forgotten heads that the `query` of `payee` may be about.
pub(crate) fn list_queried_heads(
    committed: &mut Committed<'_>,
    payee: AccountId,
    query: ReceiptQuery,
) -> io::Result<Vec<Arc<Head>>> {
    let has_lost_receipts = committed.state.get_uncovered_amount(Outgoing, payee) > 0
        || committed.state.get_gap(Outgoing, payee).is_some();
    if query.direction == Incoming && has_lost_receipts {
        return list_forgotten_heads(committed.history, query.from_sequence, MAX_LOCKED_HEADERS);
    }
    Ok(Vec::new())
}

/// Returns the receipts that the unverified `head` completes, oldest first. Its payer is a member.
pub(crate) fn complete_receipts(
    step: &Step,
    committed: &mut Committed<'_>,
    head: &Head,
) -> io::Result<Vec<Receipt>> {
    let (state, payer, mut receipts) = (step.state(), head.header().payer, Vec::new());
    if state.get_uncovered_amount(Incoming, payer) == 0
        && state.get_coverage(Incoming, payer).hole.is_none()
    {
        return Ok(receipts);
    }
    for head in list_released_ancestors(committed.history, head)?.iter().chain([head]) {
        let kept = find_uncertified_receipt(committed.history, payer, get_certified_index(head))?;
        receipts.extend(kept.and_then(|kept| kept.complete_with_head(head, step.member)));
    }
    // A seal and its parent's head complete the same receipt.
    receipts.dedup();
    receipts.retain(|receipt| {
        state.imported_receipts().get(&get_import_key(receipt)).is_none_or(|it| it.is_partial())
    });
    Ok(receipts)
}

/// Asks other members for the seal of `payer` that may have executed a batch whose details the feed
/// lacks. The payer may be down, or have lost that seal with its disks.
pub(super) fn query_seal(
    step: &mut Step,
    history: &mut dyn HistoryStore,
    payer: AccountId,
) -> io::Result<()> {
    let state = step.state();
    let head_index = state.cut().get_index(payer);
    let is_incomplete = state.get_uncovered_amount(Incoming, payer) > 0
        || state.get_coverage(Incoming, payer).hole.is_some();
    if is_incomplete
        && let Some(header) = find_last_uncertified_header(history, payer, 0..=head_index)?
        && header.generation() < get_generation(head_index)
        && !has_remittances(history, &header)?
    {
        let peers = step.list_reachable_peers();
        for &peer in Vec::from_iter(peers.sample(&mut step.rng, SEAL_QUERY_PEER_COUNT)) {
            step.send(peer, FeedMessage::SealQuery { payer, index: header.index });
        }
    }
    Ok(())
}
