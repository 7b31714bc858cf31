//! Consecutive saved batches of the member, in the form that its successors store.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::encoding::get_encoded_size;
use kupari_types::{AccountId, BLOCK_PAYMENTS, Receipt};

use super::cipher::BackupPlaintext;
use super::invoice_lists::InvoiceLists;
use crate::api::PaymentRequest;
use crate::history::query::find_batches;
use crate::history::{AcceptedPayment, HistoryBody, HistoryEntry, HistoryStore, SentBatch};
use crate::message::Direction::Outgoing;
use crate::state::{Committed, MemberState};

/// A segment ends with the history entry at which it reaches this size, or [`BLOCK_PAYMENTS`].
pub(super) const SEGMENT_BYTES: usize = 64 << 10;
const MAX_ENTRY_COUNT: usize = 128;

#[derive(BorshSerialize, BorshDeserialize)]
enum SegmentItem {
    Sent(SentBatch),
    Recovered(Receipt),
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Segment {
    /// The end of the segment that it continues.
    pub first_sequence: u64,
    /// The sequence number after the last history entry that it covers.
    pub next_sequence: u64,
    /// The payees of which the member had given up some receipts after an earlier loss of its disks.
    pub gap_payees: BTreeSet<AccountId>,
    items: Vec<SegmentItem>,
    /// Encrypted separately.
    #[borsh(skip)]
    pub invoice_lists: InvoiceLists,
}

impl BackupPlaintext for Segment {
    const ASSOCIATED_DATA: &[u8] = b"segment";
}

/// The result of [`read_segment`].
pub(super) enum SegmentRead {
    /// The history has no later batch.
    End,
    /// The next entry is being fetched from an archive.
    Pending,
    /// The flag says whether the history may have more.
    Ready(Segment, bool),
}

/// Returns the first batches of `member` in the history that end after `from_sequence`.
pub(super) fn read_segment(
    committed: &mut Committed<'_>,
    member: AccountId,
    from_sequence: u64,
) -> io::Result<SegmentRead> {
    let history: &mut dyn HistoryStore = committed.history;
    // A recovered payment may be in the history before an earlier certified batch is.
    let end_sequence = committed.state.find_unsaved_sequence().unwrap_or(u64::MAX);
    let starts = find_batches(history, member, from_sequence, MAX_ENTRY_COUNT)?;
    let mut segment = Segment {
        first_sequence: from_sequence,
        gap_payees: BTreeSet::new(),
        next_sequence: from_sequence,
        items: Vec::new(),
        invoice_lists: InvoiceLists::default(),
    };
    let (mut byte_count, mut payment_count) = (0, 0);
    let mut has_more = starts.len() == MAX_ENTRY_COUNT;
    for start in starts {
        let is_full = byte_count >= SEGMENT_BYTES || payment_count >= BLOCK_PAYMENTS;
        let Some((entry, _)) = (if is_full { None } else { history.poll_entry(start)? }) else {
            has_more = true;
            break;
        };
        let Some(sequences) = entry.find_sequences(member) else { continue };
        if sequences.start >= end_sequence {
            has_more = false;
            break;
        }
        segment.next_sequence = segment.next_sequence.max(sequences.end);
        payment_count += sequences.count();
        for (sequence, list) in entry.iter_invoice_lists() {
            byte_count += list.len();
            segment.invoice_lists.0.push((sequence, list.clone()));
        }
        if let Some(item) = create_item(&entry) {
            byte_count += get_encoded_size(&item);
            let has_gap = |payee: &AccountId| committed.state.get_gap(Outgoing, *payee).is_some();
            match &item {
                SegmentItem::Sent(batch) => {
                    segment.gap_payees.extend(batch.iter_rows().map(|row| row.0).filter(has_gap))
                }
                SegmentItem::Recovered(receipt) => {
                    segment.gap_payees.extend(Some(receipt.payee).filter(has_gap))
                }
            }
            segment.items.push(item);
        }
    }
    Ok(match (segment.next_sequence > from_sequence, has_more) {
        (true, _) => SegmentRead::Ready(segment, has_more),
        (false, true) => SegmentRead::Pending,
        (false, false) => SegmentRead::End,
    })
}

/// Omits the private fields, which no receipt has, and batches of format 1 or 2, which prove no totals.
fn create_item(entry: &HistoryEntry) -> Option<SegmentItem> {
    let remove_private_fields = |payment: &Arc<AcceptedPayment>| {
        let PaymentRequest { ref remittance, payee, amount, .. } = payment.request;
        let (remittance, options) = (remittance.clone(), Default::default());
        let request = PaymentRequest { remittance, payee, amount, options };
        Arc::new(AcceptedPayment { request, accepted_at_ms: 0 })
    };
    match &entry.body {
        _ if entry.iter_headers().any(|header| header.is_legacy()) => None,
        HistoryBody::Sent(batch) => {
            let payments = batch.payments.iter().map(remove_private_fields).collect();
            Some(SegmentItem::Sent(SentBatch { payments, ..batch.clone() }))
        }
        HistoryBody::Recovered(receipt) | HistoryBody::RecoveredWithFields(receipt, _) => {
            Some(SegmentItem::Recovered(receipt.clone()))
        }
        _ => None,
    }
}

impl Segment {
    /// Returns the unverified receipts with payments that the history of `state` may lack.
    pub fn list_receipts(self, state: &MemberState) -> Vec<Receipt> {
        let is_needed = |payee: AccountId, end_sequence: u64| {
            payee.index() < state.get_coverages(Outgoing).members().len()
                && state.get_uncovered_amount(Outgoing, payee) > 0
                && state.get_coverage(Outgoing, payee).next_sequence < end_sequence
        };
        let list_receipts = |item| match item {
            SegmentItem::Sent(batch) if batch.is_well_formed() => {
                let rows = batch.iter_rows().filter(|(payee, row)| is_needed(*payee, row.end));
                match Vec::from_iter(rows.map(|(payee, _)| payee)) {
                    payees if payees.is_empty() => Vec::new(),
                    payees => batch.create_receipts(&payees),
                }
            }
            SegmentItem::Recovered(it) if is_needed(it.payee, it.get_sequences().end) => vec![it],
            _ => Vec::new(),
        };
        self.items.into_iter().flat_map(list_receipts).collect()
    }
}
