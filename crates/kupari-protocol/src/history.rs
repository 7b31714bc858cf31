//! The member's own payments: an append-only sequence that is the same on all of its nodes.
//!
//! Entries follow deterministically from committed records. The event feed is a view of the
//! sequence, so a cursor is valid on every node, and idempotency is a lookup in its index.

pub(crate) mod ancestors;
mod entry;
pub(crate) mod events;
pub(crate) mod evicted;
pub(crate) mod forgotten;
mod id_key;
mod memory;
pub(crate) mod query;
mod read_hint;
pub(crate) mod receipt_copies;
mod record;
mod recovered;
pub(crate) mod refunds;
mod sent;
mod sink;
pub mod timestamps;
pub(crate) mod totals;

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::encoding::{decode, encode};
use kupari_types::{Digest, Domain};

use crate::api::RequestError;
pub use entry::{AcceptedPayment, HistoryBody, HistoryEntry, IdState};
pub use id_key::IdKey;
pub use memory::MemoryHistory;
pub use query::OwnPayment;
pub use read_hint::{HistoryQuery, ReadHint};
pub use receipt_copies::ReceiptCopy;
pub(crate) use record::HistoryRecord;
pub use recovered::{INVOICE_LIST_KEY, RecoveredFields};
pub(crate) use sent::split_payments;
pub use sent::{SentBatch, SentRows};
pub(crate) use sink::HistorySink;
pub use totals::FeedCheckpoint;

/// A boundary between entries. The default value is the beginning.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct HistoryPosition {
    /// The number of bytes before the boundary.
    pub offset: u64,
    /// A hash chained over every entry before the boundary. It tells apart two histories that
    /// diverged when the member was restored from a backup.
    pub checksum: u64,
}

impl HistoryPosition {
    /// The bytes that an entry occupies beyond its encoding: a 4-byte length before it, and the
    /// 8-byte `checksum` of the next position after it.
    pub const FRAME_OVERHEAD: u64 = 12;

    /// Returns the position after the entry `encoded`, which starts at this position.
    pub fn advance(self, encoded: &[u8]) -> Self {
        let digest = Digest::compute(Domain::History, &(self.checksum, encoded));
        Self {
            offset: self.offset + Self::FRAME_OVERHEAD + encoded.len() as u64,
            checksum: u64::from_le_bytes(std::array::from_fn(|index| digest.0[index])),
        }
    }
}

/// The cause of an [`io::Error`] that affects one entry, and leaves the store usable.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{cause}")]
pub struct DamagedEntryError {
    /// Where the entry starts.
    pub start: HistoryPosition,
    /// Names the file and what is wrong with it.
    pub cause: String,
}

impl DamagedEntryError {
    /// Returns the cause of `error`, if it has this type.
    pub fn find_in(error: &io::Error) -> Option<&Self> {
        error.get_ref()?.downcast_ref()
    }
}

/// Separates a damaged entry, which fails only the work that reads it, from errors that stop the node.
pub(crate) fn catch_damage<T>(result: io::Result<T>) -> io::Result<Result<T, RequestError>> {
    match result {
        Err(error) if DamagedEntryError::find_in(&error).is_some() => {
            Ok(Err(RequestError::NotReady("the repair of a damaged history entry".to_owned())))
        }
        result => result.map(Ok),
    }
}

/// Storage for the history, with an index over [`HistoryEntry::get_index_keys`].
///
/// Appends need to be durable only before the next snapshot, because the log can recreate them.
/// Any error stops the node, unless the caller handles a [`DamagedEntryError`].
pub trait HistoryStore {
    /// Returns the position after the last entry.
    fn get_end(&self) -> HistoryPosition;

    /// Returns whether `position`, which may be arbitrary, is a boundary of this history.
    fn contains(&mut self, position: HistoryPosition) -> io::Result<bool>;

    /// Appends `entry` and points its keys at it, replacing their earlier values.
    fn append(&mut self, entry: Arc<HistoryEntry>) -> io::Result<()>;

    /// Returns the entry that starts at the boundary `start`, which is before the end, and the
    /// position after it.
    fn read(&mut self, start: HistoryPosition) -> io::Result<(Arc<HistoryEntry>, HistoryPosition)>;

    /// Like `read`, but returns the entry's encoding.
    fn read_encoded(&mut self, start: HistoryPosition) -> io::Result<(Vec<u8>, HistoryPosition)> {
        self.read(start).map(|(entry, next)| (encode(&entry), next))
    }

    /// Like `append`, for the result of a sibling's `read_encoded`.
    fn append_encoded(&mut self, encoded: Vec<u8>) -> io::Result<()> {
        self.append(decode(&encoded)?)
    }

    /// Like `read`, for a sequential scan that can wait. Returns `None` instead of blocking on an
    /// archive or failing with it. The caller repeats the call later.
    fn poll_entry(
        &mut self,
        start: HistoryPosition,
    ) -> io::Result<Option<(Arc<HistoryEntry>, HistoryPosition)>> {
        self.read(start).map(Some)
    }

    /// Returns the start of the latest entry with this `key`.
    fn find(&mut self, key: &[u8]) -> io::Result<Option<HistoryPosition>>;

    /// Returns how far the history has used `id`. An id of a damaged entry stays used.
    fn find_id_state(&mut self, id: &str) -> io::Result<IdState> {
        let Some(start) = self.find(&IdKey::from_id(id).encode_key())? else {
            return Ok(IdState::Unused);
        };
        Ok(self.read(start)?.0.get_id_state())
    }

    /// Returns the finished own payments among `ids`, by id.
    fn find_payments(&mut self, ids: &[&str]) -> io::Result<HashMap<String, OwnPayment>> {
        query::scan_payments(self, ids)
    }

    /// Like `find`, for the first `limit` of the [`HistoryEntry::get_ordered_keys`] in `first..=last`.
    fn find_range(
        &mut self,
        first: &[u8],
        last: &[u8],
        limit: usize,
    ) -> io::Result<Vec<HistoryPosition>>;

    /// Removes the entries after the boundary `end`, and their keys.
    fn truncate(&mut self, end: HistoryPosition) -> io::Result<()>;

    /// Returns the start of an entry that is known to be damaged.
    fn get_damaged_position(&self) -> Option<HistoryPosition> {
        None
    }

    /// Overwrites that entry with `entry`, if the chained checksums show that it is the original.
    fn repair_entry(&mut self, _entry: &HistoryEntry) -> io::Result<()> {
        Ok(())
    }
}
