//! Finds the receipts that a later entry repeats, with the details that they may have lacked.
//!
//! A batch can have a late entry for each of its payments, so a page reads those of one batch only once.

use std::collections::hash_map::{Entry, HashMap};
use std::ops::Range;

use kupari_protocol::history::HistoryEntry;
use kupari_types::{AccountId, Header};

use super::budget::{PageBudget, READ_COST};
use crate::reports::ReportError;
use crate::reports::index::{Key, Segment};
use crate::storage::EntryScanner;

/// The reads for one batch beyond which a page pays no more.
const MAX_CHARGED_READ_COUNT: usize = 16;

/// The offset of a late entry, and the sequence numbers of its receipt.
type LateRange = (u64, Range<u64>);

pub(super) struct LateReceipts<'a> {
    /// Those with a late entry.
    segments: Vec<&'a Segment>,
    /// The end of the searched history.
    end_offset: u64,
    /// By payer, index and first sequence number of the batch.
    ranges: HashMap<(AccountId, u64, u64), Vec<LateRange>>,
}

impl<'a> LateReceipts<'a> {
    pub fn new(segments: impl Iterator<Item = &'a Segment>, end_offset: u64) -> Self {
        let segments = segments.filter(|segment| segment.summary.has_late_entry).collect();
        Self { segments, end_offset, ranges: HashMap::new() }
    }

    /// Returns the payers whose receipts in `entry`, which is at `offset`, a later entry repeats.
    pub fn list_superseded_payers(
        &mut self,
        scanner: &mut EntryScanner<'_>,
        entry: &HistoryEntry,
        offset: u64,
        budget: &mut PageBudget,
    ) -> Result<Vec<AccountId>, ReportError> {
        let mut payers = Vec::new();
        for receipt in entry.get_receipts().iter().filter(|_| !self.segments.is_empty()) {
            let (header, Range { start, end }) =
                (&receipt.certified.header, receipt.get_sequences());
            let ranges =
                match self.ranges.entry((header.payer, header.index, header.first_sequence)) {
                    Entry::Occupied(known) => known.into_mut(),
                    Entry::Vacant(vacant) => {
                        let ranges =
                            read_late_ranges(&self.segments, scanner, header, self.end_offset)?;
                        // Each page repeats these reads, so they leave it enough of its budget to advance.
                        budget.add_cost(READ_COST * ranges.len().min(MAX_CHARGED_READ_COUNT));
                        vacant.insert(ranges)
                    }
                };
            if ranges.iter().any(|(late_offset, late)| {
                offset < *late_offset && late.start < end && start < late.end
            }) {
                payers.push(header.payer);
            }
        }
        Ok(payers)
    }
}

fn read_late_ranges(
    segments: &[&Segment],
    scanner: &mut EntryScanner<'_>,
    header: &Header,
    end_offset: u64,
) -> Result<Vec<LateRange>, ReportError> {
    let (key, mut ranges) = (Key::from_late_batch(header), Vec::new());
    for segment in segments {
        let sequences = segment.summary.find_sequences(header.payer);
        if !sequences.is_some_and(|range| range.contains(&header.first_sequence)) {
            continue;
        }
        for offset in segment.find_entries(&[key..=key])?.into_iter().filter(|&it| it < end_offset)
        {
            let (entry, _) = scanner.read_entry(offset)?;
            // The key omits the generation of the chain, so it also selects other batches.
            let receipts = entry.get_receipts().iter().filter(|late| {
                (late.payer(), late.certified.header.index) == (header.payer, header.index)
            });
            ranges.extend(receipts.map(|late| (offset, late.get_sequences())));
        }
    }
    Ok(ranges)
}
