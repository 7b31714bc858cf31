//! A history in memory: the reference implementation, and the simulator's disk.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use kupari_types::encoding::{decode, encode};

use super::{HistoryEntry, HistoryPosition, HistoryStore, IdKey};

/// A [`HistoryStore`] that never fails.
#[derive(Clone, Debug, Default)]
pub struct MemoryHistory {
    /// Each entry with its end, by its start.
    entries: BTreeMap<HistoryPosition, (Arc<HistoryEntry>, HistoryPosition)>,
    index: BTreeMap<Vec<u8>, HistoryPosition>,
    end: HistoryPosition,
}

impl HistoryStore for MemoryHistory {
    fn get_end(&self) -> HistoryPosition {
        self.end
    }

    fn contains(&mut self, position: HistoryPosition) -> io::Result<bool> {
        Ok(position == self.end || self.entries.contains_key(&position))
    }

    fn append(&mut self, entry: Arc<HistoryEntry>) -> io::Result<()> {
        let (start, encoded) = (self.end, encode(&entry));
        debug_assert_eq!(decode::<HistoryEntry>(&encoded)?, *entry, "a disk returns other data");
        self.end = start.advance(&encoded);
        self.index.extend(entry.get_index_keys().into_iter().map(|key| (key, start)));
        self.entries.insert(start, (entry, self.end));
        Ok(())
    }

    fn read(&mut self, start: HistoryPosition) -> io::Result<(Arc<HistoryEntry>, HistoryPosition)> {
        self.entries.get(&start).cloned().ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn find(&mut self, key: &[u8]) -> io::Result<Option<HistoryPosition>> {
        Ok(self.index.get(key).copied())
    }

    fn find_range(
        &mut self,
        first: &[u8],
        last: &[u8],
        limit: usize,
    ) -> io::Result<Vec<HistoryPosition>> {
        let matches = self.index.range(first.to_vec()..).take_while(|(key, _)| key[..] <= *last);
        let matches = matches.filter(|(key, _)| IdKey::decode_key(key).is_none());
        Ok(matches.take(limit).map(|(_, &start)| start).collect())
    }

    fn truncate(&mut self, end: HistoryPosition) -> io::Result<()> {
        let entries = std::mem::take(self).entries.into_iter();
        let mut retained = entries.take_while(|(start, _)| start.offset < end.offset);
        retained.try_for_each(|(_, (entry, _))| self.append(entry))
    }
}
