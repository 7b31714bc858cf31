//! Finds ids. The index has only their fingerprints, so each match is compared with the history.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use kupari_protocol::api::PaymentStatus;
use kupari_protocol::history::{
    DamagedEntryError, HistoryEntry, HistoryPosition, IdKey, IdState, OwnPayment,
};

use super::file::HistoryFile;
use super::index::{IdLocation, IndexView};
use crate::storage::file::create_corruption_error;

/// The latest entry with an id.
#[derive(Clone)]
pub(super) struct IdMatch {
    pub start: HistoryPosition,
    pub state: IdState,
    /// `None` for an id that was cancelled without a payment. A damaged entry counts as a match of
    /// every id with its fingerprints, so none of them is paid before the repair.
    pub payment: Result<Option<OwnPayment>, DamagedEntryError>,
}

/// Returns the latest match of `key` among the entries that start in `offsets`.
pub(super) fn find_id(
    index: &IndexView,
    file: &HistoryFile,
    key: IdKey<'_>,
    offsets: Range<u64>,
    mut read_entry: impl FnMut(HistoryPosition) -> io::Result<Arc<HistoryEntry>>,
) -> io::Result<Option<IdMatch>> {
    for location in index.find_id_locations(key, offsets)? {
        let state = if location.is_cancellation { IdState::Cancelled } else { IdState::Used };
        let (start, entry) = match index.get_entry(location) {
            Some(recent) => recent,
            None => match read_from_block(index, file, location)? {
                Some((start, payment)) if key.matches_id(&payment.view.remittance.id) => {
                    return Ok(Some(IdMatch { start, state, payment: Ok(Some(payment)) }));
                }
                Some(_) => continue,
                None => {
                    let start = index.find_boundary(location.entry_offset)?.ok_or_else(|| {
                        create_corruption_error(
                            file.get_path(),
                            format_args!("its index lacks the boundary of {location:?}"),
                        )
                    })?;
                    match read_entry(start) {
                        Ok(entry) => (start, entry),
                        Err(error) => {
                            return Ok(Some(IdMatch {
                                start,
                                state,
                                payment: Err(error.downcast()?),
                            }));
                        }
                    }
                }
            },
        };
        if let Some((id, payment)) = entry.find_id_at(location.id_index as usize)
            && key.matches_id(id)
        {
            return Ok(Some(IdMatch { start, state, payment: Ok(payment) }));
        }
    }
    Ok(None)
}

/// Returns `None` if the whole entry must be read: it is small, of another kind, or damaged.
fn read_from_block(
    index: &IndexView,
    file: &HistoryFile,
    location: IdLocation,
) -> io::Result<Option<(HistoryPosition, OwnPayment)>> {
    Ok(index.find_block(location)?.and_then(|block| {
        let start = block.entry_start;
        let (payment, sequence) = block.read_payment(file, location.id_index)?;
        Some((start, OwnPayment::new(&payment, PaymentStatus::Saved { sequence })))
    }))
}
