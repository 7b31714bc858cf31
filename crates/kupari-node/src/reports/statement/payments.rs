//! Finds the payments of a period in the history, each once and with all of its known details.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::ops::Range;

use kupari_protocol::api::PaymentStatus;
use kupari_protocol::history::HistoryEntry;
use kupari_types::AccountId;

use super::Period;
use crate::reports::index::{SCAN_BUFFER_BYTES, Segment};
use crate::reports::row::{is_late, list_rows};
use crate::reports::{IndexView, Row};

impl Period {
    /// Passes each payment with its sequence number to `visit_row`, in the order in which the member
    /// first recorded them.
    pub(super) fn scan_payments(
        &self,
        view: &IndexView,
        mut visit_row: impl FnMut(u64, Row<'_>) -> io::Result<()>,
    ) -> io::Result<()> {
        let overlaps_period = |(payer, sequences): &(AccountId, Range<u64>)| {
            let period = self.statement.get_sequences(*payer);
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
