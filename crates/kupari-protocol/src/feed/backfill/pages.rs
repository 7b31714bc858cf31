//! Creates receipt pages, and checks those of other members against the cut.

use std::io;

use kupari_types::{AccountId, Membership, Receipt};

use crate::chain::fetch_queue::{FetchQueue, FetchReason};
use crate::history::query::read_receipts;
use crate::message::Direction::{Incoming, Outgoing};
use crate::message::{ReceiptPage, ReceiptQuery};
use crate::state::{Committed, MemberState};
use crate::step::Step;
use crate::step::invalid::InvalidData;

/// Checks that `page` is about the right pair, and trims it to the part that the cut covers.
pub(super) fn trim_page(
    step: &mut Step,
    fetch_queue: &mut FetchQueue,
    peer: AccountId,
    page: &mut ReceiptPage,
) -> Result<(), InvalidData> {
    let [payer, payee] = step.state().get_pair(page.query.direction, peer);
    if page.receipts.iter().any(|receipt| [receipt.payer(), receipt.payee] != [payer, payee]) {
        return Err(InvalidData("receipt of another pair of members"));
    }
    let cut = step.state().cut();
    page.next_sequence = page.next_sequence.min(cut.get_next_sequence(payer));
    let (head_index, get_index) =
        (cut.get_index(payer), |receipt: &Receipt| receipt.certified.header.index);
    if let Some(later) =
        page.receipts.extract_if(.., |receipt| get_index(receipt) > head_index).last()
    {
        fetch_queue.push(peer, FetchReason::Heads(vec![(payer, get_index(&later))]));
    }
    Ok(())
}

/// Answers `peer` from the committed history.
pub(crate) fn create_receipt_page(
    membership: &Membership,
    committed: &mut Committed<'_>,
    peer: AccountId,
    query: ReceiptQuery,
) -> io::Result<ReceiptPage> {
    let direction = match query.direction {
        Incoming => Outgoing,
        Outgoing => Incoming,
    };
    let state = committed.state;
    let pair = state.get_pair(direction, peer);
    let (mut receipts, mut page_end) = read_receipts(committed.history, pair, query.from_sequence)?;
    if direction == Outgoing && page_end.is_none() {
        page_end = state.find_unsaved_sequence();
        if receipts.is_empty() {
            let block = create_certified_block(state, peer, query.from_sequence);
            page_end = block.as_ref().map(|block| block.get_sequences().end);
            receipts.extend(block);
        }
    }
    // The member may still be fetching these very payments itself. A payer does not know until the
    // end whether its payee has left one out, and so where its own gap is.
    let coverage = state.get_coverage(direction, peer);
    let known_end = match (state.get_uncovered_amount(direction, peer), direction) {
        (0, _) => state.cut().get_next_sequence(pair[0]),
        (_, Incoming) => coverage.next_sequence,
        (_, Outgoing) => coverage.get_first_unaccounted_sequence(),
    };
    receipts.retain(|receipt| receipt.get_sequences().start < known_end);
    let mut next_sequence = page_end.unwrap_or(u64::MAX).min(known_end);
    // A former member must not learn how many payments this member has made since its last one to `peer`.
    if direction == Outgoing && state.ledger().list_former_members(membership).contains(peer) {
        next_sequence = next_sequence.min(coverage.next_sequence);
    }
    Ok(ReceiptPage { query, receipts, next_sequence, gap: state.get_gap(direction, peer) })
}

/// Returns the first block with a payment to `payee` at `from_sequence` or later, among the batches that the
/// history lacks. They may be waiting for that payee.
fn create_certified_block(
    state: &MemberState,
    payee: AccountId,
    from_sequence: u64,
) -> Option<Receipt> {
    let mut batches = state.outbox().certified().iter().map(|certified| &certified.batch);
    let blocks =
        batches.find_map(|batch| batch.create_receipt(payee, from_sequence))?.split_into_blocks();
    blocks.into_iter().find(|block| block.get_sequences().end > from_sequence)
}
