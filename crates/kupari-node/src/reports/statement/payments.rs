//! Finds the payments of a period in the history, each once and with all of its known details.

use std::cell::Cell;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::io;
use std::ops::Range;

use kupari_client::api::Direction;
use kupari_protocol::api::PaymentStatus;
use kupari_protocol::history::HistoryEntry;
use kupari_types::AccountId;

use super::Period;
use crate::reports::index::{SCAN_BUFFER_BYTES, Segment};
use crate::reports::row::{is_late, list_rows};
use crate::reports::{IndexView, Row};

/// The payments of one statement, with their sequence numbers.
pub(super) type PartPayments = Vec<(u64, Row<'static>)>;

/// Many small statements share a segment, so a scan keeps the payments of the following ones.
const MAX_BUFFERED_PART_COUNT: usize = 256;
const MAX_BUFFERED_ROW_COUNT: usize = if cfg!(test) { 8 } else { 16_384 };

impl Period {
    /// Passes each payment of the part at `part_index` to `visit_row`. Returns all payments of as many
    /// following parts as fit into the buffer.
    pub(super) fn scan_part(
        &self,
        view: &IndexView,
        part_index: usize,
        mut visit_row: impl FnMut(u64, Row<'_>) -> io::Result<()>,
    ) -> io::Result<VecDeque<PartPayments>> {
        let last_index =
            Cell::new((part_index + MAX_BUFFERED_PART_COUNT).min(self.parts.len() - 1));
        let mut buffers = vec![PartPayments::new(); last_index.get() - part_index];
        let mut buffered_row_count = 0;
        let get_sequences = |payer| {
            let start = match part_index.checked_sub(1) {
                Some(previous_index) => self.parts[previous_index].get_sequences(payer).end,
                None => self.statement.get_sequences(payer).start,
            };
            start..self.parts[last_index.get()].get_sequences(payer).end
        };
        self.scan_payments(view, get_sequences, |sequence, row| {
            let is_outgoing = row.direction == Direction::Outgoing;
            let payer = if is_outgoing { self.member } else { row.counterparty };
            let row_part_index = self.parts[..self.parts.len() - 1]
                .partition_point(|part| part.get_sequences(payer).end <= sequence);
            if row_part_index == part_index {
                return visit_row(sequence, row);
            }
            let buffer_index = row_part_index.checked_sub(part_index + 1);
            if let Some(buffer) = buffer_index.and_then(|index| buffers.get_mut(index)) {
                buffer.push((sequence, row.into_owned()));
                buffered_row_count += 1;
            }
            while buffered_row_count > MAX_BUFFERED_ROW_COUNT {
                buffered_row_count -= buffers.pop().map_or(0, |buffer| buffer.len());
                last_index.set(part_index + buffers.len());
            }
            Ok(())
        })?;
        Ok(buffers.into())
    }

    /// Passes each payment with its sequence number to `visit_row`, in the order in which the member
    /// first recorded them. It reads only the segments that overlap a payer's `get_sequences`, which
    /// may shrink meanwhile.
    fn scan_payments(
        &self,
        view: &IndexView,
        get_sequences: impl Fn(AccountId) -> Range<u64>,
        mut visit_row: impl FnMut(u64, Row<'_>) -> io::Result<()>,
    ) -> io::Result<()> {
        let overlaps_period = |(payer, sequences): &(AccountId, Range<u64>)| {
            let period = get_sequences(*payer);
            sequences.start.max(period.start) < sequences.end.min(period.end)
        };
        let segments = view.segments.iter().map(AsRef::as_ref);
        let segments = segments
            .filter(|segment: &&Segment| segment.summary.sequences.iter().any(overlaps_period));

        // By payer and first sequence number, the late entries of each batch that is not visited yet.
        let mut late_offsets = HashMap::<_, Vec<_>>::new();
        scan_entries(
            view,
            segments.clone().filter(|segment| segment.summary.has_late_entry),
            |offset, entry| {
                for header in entry.iter_headers().filter(|_| is_late(entry)) {
                    late_offsets
                        .entry((header.payer, header.first_sequence))
                        .or_default()
                        .push(offset);
                }
                Ok(())
            },
        )?;

        let mut late_scanner = view.history.create_scanner(0);
        scan_entries(view, segments, |_, entry| {
            let mut late_entries = Vec::new();
            for header in entry.iter_headers() {
                if let Some(offsets) = late_offsets.remove(&(header.payer, header.first_sequence)) {
                    for offset in offsets {
                        late_entries.push(late_scanner.read_entry(offset)?.0);
                    }
                } else if is_late(entry) {
                    return Ok(());
                }
            }
            let mut late_rows: BTreeMap<_, _> =
                late_entries.iter().flat_map(|late| self.iter_rows(late)).collect();
            self.iter_rows(entry).try_for_each(|(key, row)| {
                let late_remittance = late_rows.remove(&key).and_then(|late| late.remittance);
                visit_row(key.1, Row { remittance: row.remittance.or(late_remittance), ..row })
            })?;
            // The first receipt may have had only some of the batch's payments, or only their sum.
            late_rows.into_iter().try_for_each(|(key, row)| visit_row(key.1, row))
        })
    }

    /// Iterates over the period's payments in `entry`, each with its payer and sequence number.
    fn iter_rows<'a>(
        &self,
        entry: &'a HistoryEntry,
    ) -> impl Iterator<Item = ((AccountId, u64), Row<'a>)> {
        list_rows(entry).into_iter().filter_map(|(header, row)| {
            let (PaymentStatus::Saved { sequence }, payer) = (row.status, header?.payer) else {
                return None;
            };
            self.statement
                .get_sequences(payer)
                .contains(&sequence)
                .then_some(((payer, sequence), row))
        })
    }
}

/// Passes each entry of `segments` with its offset to `visit_entry`.
fn scan_entries<'a>(
    view: &IndexView,
    segments: impl Iterator<Item = &'a Segment>,
    mut visit_entry: impl FnMut(u64, &HistoryEntry) -> io::Result<()>,
) -> io::Result<()> {
    let mut scanner = view.history.create_scanner(SCAN_BUFFER_BYTES);
    for Segment { summary, .. } in segments {
        let mut offset = summary.start_offset;
        while offset < summary.end.offset {
            let (entry, next) = scanner.read_entry(offset)?;
            visit_entry(offset, &entry)?;
            offset = next.offset;
        }
    }
    Ok(())
}
