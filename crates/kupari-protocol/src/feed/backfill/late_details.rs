//! Records the details of incoming payments that the feed has already reported without them.

use std::io;

use kupari_types::{AccountId, Receipt};

use crate::feed::record::FeedRecord;
use crate::history::query::select_new_details;
use crate::history::{HistoryBody, HistoryRecord};
use crate::message::Direction::Incoming;
use crate::message::ReceiptPage;
use crate::state::Committed;
use crate::step::Step;

/// Fills the oldest part of the hole in the feed of `payer` from `page`. Returns the sequence number
/// to continue from, if the page made progress.
///
/// A payment is recorded at most once: only in the step that moves the hole past it, and only if the
/// history lacks its remittance. The history can show that only for its committed part.
pub(super) fn deliver_late_details(
    step: &mut Step,
    committed: &mut Committed<'_>,
    payer: AccountId,
    page: ReceiptPage,
) -> io::Result<Option<u64>> {
    if step.state().import_count() != committed.state.import_count() {
        return Ok(None);
    }
    let committed_sequence = committed.state.get_coverage(Incoming, payer).next_sequence;
    let next_sequence = page.next_sequence.min(committed_sequence);
    let hole = step.state().get_coverage(Incoming, payer).hole;
    let Some((start, end)) =
        hole.filter(|&(start, _)| next_sequence > start.max(page.query.from_sequence))
    else {
        return Ok(None);
    };
    // Every read precedes the first record, because a page that fails is applied again.
    let mut late_receipts = Vec::new();
    for receipt in page.receipts {
        let sequences = start..end.min(next_sequence);
        late_receipts.extend(select_new_details(committed.history, receipt, sequences)?);
    }
    // A payer must not be able to cause a write with each empty page.
    let needs_record = next_sequence >= end || !late_receipts.is_empty();
    for receipt in late_receipts {
        step.record_lazily(HistoryRecord::AppendHistory(HistoryBody::DetailsReceived(receipt)));
    }
    if needs_record {
        step.record_lazily(FeedRecord::DeliverLate { payer, receipts: Vec::new(), next_sequence });
    }
    Ok(Some(next_sequence))
}

/// Records the details in a client's verified `receipt`, if the feed has passed its batch without them.
/// Returns false if that is unknown, because a record that may have them is not committed.
pub(crate) fn import_late_details(
    step: &mut Step,
    committed: &mut Committed<'_>,
    receipt: &Receipt,
) -> io::Result<bool> {
    let (state, header) = (step.state(), &receipt.certified.header);
    let [coverage, committed_coverage] =
        [state, committed.state].map(|state| state.get_coverage(Incoming, header.payer));
    if !state.has_reported_receipt(receipt) {
        return Ok(true);
    }
    let new_receipts = select_new_details(committed.history, receipt.clone(), 0..u64::MAX)?;
    if new_receipts.is_empty() {
        return Ok(true);
    }
    let is_committed = committed.state.has_reported_receipt(receipt)
        && (coverage.hole, state.import_count())
            == (committed_coverage.hole, committed.state.import_count());
    if is_committed {
        new_receipts
            .into_iter()
            .for_each(|receipt| step.record(FeedRecord::ImportDetails(receipt)));
    }
    Ok(is_committed)
}
