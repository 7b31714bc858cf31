//! Measures the history that a peer's request makes the member decode.

use std::io;
use std::sync::Arc;

use crate::history::{HistoryEntry, HistoryPosition, HistoryStore};

/// A history that adds up the decoded size of the entries that are read. The stored size says little
/// about the work, because similar payments are delta-encoded.
pub(super) struct MeteredHistory<'a> {
    history: &'a mut dyn HistoryStore,
    last_start: Option<HistoryPosition>,
    byte_count: usize,
}

impl<'a> MeteredHistory<'a> {
    pub fn new(history: &'a mut dyn HistoryStore) -> Self {
        Self { history, last_start: None, byte_count: 0 }
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
    }
}

impl HistoryStore for MeteredHistory<'_> {
    fn get_end(&self) -> HistoryPosition {
        self.history.get_end()
    }

    fn contains(&mut self, position: HistoryPosition) -> io::Result<bool> {
        self.history.contains(position)
    }

    fn append(&mut self, entry: Arc<HistoryEntry>) -> io::Result<()> {
        self.history.append(entry)
    }

    fn read(&mut self, start: HistoryPosition) -> io::Result<(Arc<HistoryEntry>, HistoryPosition)> {
        let (entry, end) = self.history.read(start)?;
        if self.last_start.replace(start) != Some(start) {
            self.byte_count += entry.count_decoded_bytes();
        }
        Ok((entry, end))
    }

    fn find(&mut self, key: &[u8]) -> io::Result<Option<HistoryPosition>> {
        self.history.find(key)
    }

    fn find_range(
        &mut self,
        first: &[u8],
        last: &[u8],
        limit: usize,
    ) -> io::Result<Vec<HistoryPosition>> {
        self.history.find_range(first, last, limit)
    }

    fn truncate(&mut self, end: HistoryPosition) -> io::Result<()> {
        self.history.truncate(end)
    }
}
