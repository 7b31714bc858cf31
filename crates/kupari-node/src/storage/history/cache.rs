//! Recently appended or read entries.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use kupari_protocol::history::{HistoryEntry, HistoryPosition};

/// A first-in, first-out cache, which suits readers that follow the end of the history.
pub(super) struct EntryCache {
    /// An entry is evicted once the later ones have this estimated size. Its own size does not count,
    /// because a client that pages through a large entry reads it many times.
    capacity_bytes: usize,
    /// Each entry with its start and end, by the offset of its start.
    entries: HashMap<u64, (HistoryPosition, Arc<HistoryEntry>, HistoryPosition)>,
    /// The offset and the estimated size of each entry.
    insertion_order: VecDeque<(u64, usize)>,
    size_bytes: usize,
}

impl EntryCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self {
            capacity_bytes,
            entries: HashMap::new(),
            insertion_order: VecDeque::new(),
            size_bytes: 0,
        }
    }

    pub fn get(&self, start: HistoryPosition) -> Option<(Arc<HistoryEntry>, HistoryPosition)> {
        let (cached_start, entry, next) = self.entries.get(&start.offset)?;
        (*cached_start == start).then(|| (entry.clone(), *next))
    }

    pub fn insert(
        &mut self,
        start: HistoryPosition,
        entry: Arc<HistoryEntry>,
        next: HistoryPosition,
    ) {
        if self.entries.contains_key(&start.offset) {
            return;
        }
        let entry_bytes = entry.estimate_memory_bytes();
        self.size_bytes += entry_bytes;
        self.entries.insert(start.offset, (start, entry, next));
        self.insertion_order.push_back((start.offset, entry_bytes));
        while let Some((oldest_offset, oldest_bytes)) = self
            .insertion_order
            .pop_front_if(|(_, bytes)| self.size_bytes - *bytes > self.capacity_bytes)
        {
            self.entries.remove(&oldest_offset);
            self.size_bytes -= oldest_bytes;
        }
    }
}
