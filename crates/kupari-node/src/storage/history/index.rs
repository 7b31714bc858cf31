//! The ordered index of the history: recent keys in memory, the rest in [`Tables`].
//!
//! The index keeps every position that a key ever had. So it can answer for any prefix of the
//! history, and a truncation does not have to change it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use kupari_protocol::history::{HistoryPosition, ID_KEY_BOUNDS, derive_spelling_key};
use lsm_tree::Slice;

use super::tables::Tables;
use crate::storage::file::{
    create_private_leaf_directory, is_corruption, is_existing_path, is_media_error,
    remove_directory, rename_path,
};

/// The presence of this file in the index's directory makes `open` discard the index.
const INVALID_MARKER_FILE: &str = "invalid";

/// Prefixes the offset of each boundary between entries.
const BOUNDARY_PREFIX: u8 = 0;
/// Prefixes the keys of entries.
const ENTRY_PREFIX: u8 = 1;
/// Present in tables that have the spelling key of each of their ids. Those of version 0.1.0 have none.
const HAS_SPELLINGS_KEY: [u8; 1] = [2];

/// When the keys in memory are flushed to a table.
#[derive(Clone, Copy, Debug)]
pub(in crate::storage) struct IndexOptions {
    /// Bounds memory. A key takes about 100 bytes, and two memtables can exist at once.
    pub max_memtable_keys: usize,
    /// Bounds how much of the history `open` has to read.
    pub max_unflushed_history_bytes: u64,
    /// The sorted runs that may accumulate while there are few lookups, as during a catch-up.
    pub max_deferred_run_count: usize,
}

impl Default for IndexOptions {
    fn default() -> Self {
        Self {
            max_memtable_keys: 16_384,
            max_unflushed_history_bytes: 16 << 20,
            max_deferred_run_count: 20,
        }
    }
}

/// Keys in order, and the positions of each key from the latest to the earliest.
pub(super) type Memtable = BTreeSet<(Slice, Reverse<HistoryPosition>)>;

pub(super) struct Index {
    directory: PathBuf,
    options: IndexOptions,
    memtable: Memtable,
    /// The previous memtable, until its flush is known to be complete.
    flushing: Option<Arc<Memtable>>,
    tables: Tables,
    /// The offset at which the entries of `memtable` start.
    memtable_offset: u64,
    end: HistoryPosition,
}

fn create_entry_key(key: &[u8]) -> Slice {
    [&[ENTRY_PREFIX], key].concat().into()
}

fn create_boundary_key(offset: u64) -> Slice {
    [&[BOUNDARY_PREFIX][..], &offset.to_be_bytes()].concat().into()
}

impl Index {
    /// Opens the index in `directory`, or an empty one if that is missing or damaged.
    pub fn open(directory: &Path, options: IndexOptions) -> io::Result<Self> {
        let mut index = Self::new(directory, options);
        match index.load_tables() {
            Ok(()) => {}
            Err(error) if is_corruption(&error) || is_media_error(&error) => {
                tracing::warn!(%error, "rebuilding the history index");
                index.clear().map_err(|error| index.isolate_error(error))?;
            }
            Err(error) => return Err(error),
        }
        Ok(index)
    }

    fn new(directory: &Path, options: IndexOptions) -> Self {
        Self {
            directory: directory.to_owned(),
            options,
            memtable: Memtable::new(),
            flushing: None,
            tables: Tables::new(directory),
            memtable_offset: 0,
            end: HistoryPosition::default(),
        }
    }

    fn load_tables(&mut self) -> io::Result<()> {
        let create_error = |reason| io::Error::new(io::ErrorKind::InvalidData, reason);
        if is_existing_path(&self.directory.join(INVALID_MARKER_FILE))? {
            return Err(create_error("the previous run found corruption in the history"));
        }
        self.tables.load()?;
        // A flush holds whole entries, so its highest offset is the boundary after the last one.
        if let Some(offset) = self.tables.get_highest_offset() {
            let end = self.tables.find(&create_boundary_key(offset), u64::MAX)?;
            self.end = end.ok_or_else(|| create_error("the index lacks its last boundary"))?;
            self.memtable_offset = offset;
            if self.tables.find(&HAS_SPELLINGS_KEY, u64::MAX)?.is_none() {
                self.add_spelling_keys()?;
            }
        }
        Ok(())
    }

    /// Derives the spelling keys from the ids in the tables, without reading the history. One flush
    /// writes them with [`HAS_SPELLINGS_KEY`], so after a crash either all exist or this runs again.
    fn add_spelling_keys(&mut self) -> io::Result<()> {
        let mut memtable = Memtable::from([(HAS_SPELLINGS_KEY.into(), Reverse::default())]);
        let [first, last] = ID_KEY_BOUNDS.map(create_entry_key);
        self.tables.scan_range(&first, &last, |key, position| {
            let spelling_key = derive_spelling_key(&key[1..]);
            memtable.extend(spelling_key.map(|key| (create_entry_key(&key), Reverse(position))));
            true
        })?;
        self.start_flush(memtable)
    }

    fn start_flush(&mut self, memtable: Memtable) -> io::Result<()> {
        let memtable = Arc::new(memtable);
        self.tables.start_flush(memtable.clone(), self.options.max_deferred_run_count)?;
        self.flushing = Some(memtable);
        Ok(())
    }

    /// Returns the position after the last indexed entry.
    pub fn get_end(&self) -> HistoryPosition {
        self.end
    }

    /// Removes every key.
    pub fn clear(&mut self) -> io::Result<()> {
        *self = Self::new(&self.directory, self.options);
        // Renaming first means that a crash leaves the whole index or none of it.
        let discarded = self.directory.with_extension("discarded");
        remove_directory(&discarded)?;
        if is_existing_path(&self.directory)? {
            rename_path(&self.directory, &discarded)?;
        }
        remove_directory(&discarded)
    }

    /// Converts an `error` of the index into one that does not count as corruption of the history.
    pub fn isolate_error(&self, error: io::Error) -> io::Error {
        if !is_corruption(&error) {
            return error;
        }
        self.invalidate();
        io::Error::other(error)
    }

    /// Makes the next `open` discard the index. If this fails, the corruption is found again.
    pub fn invalidate(&self) {
        let marker = self.directory.join(INVALID_MARKER_FILE);
        let created = create_private_leaf_directory(&self.directory);
        if let Err(error) = created.and_then(|()| fs::write(&marker, [])) {
            tracing::warn!(path = %marker.display(), %error, "cannot mark the index as invalid");
        }
    }

    /// Indexes the entry between the end of the index and `next` under `keys`.
    pub fn append(&mut self, keys: Vec<Vec<u8>>, next: HistoryPosition) -> io::Result<()> {
        if self.flushing.is_some() && self.tables.poll_flush()? {
            self.flushing = None;
        }
        self.memtable.extend(keys.iter().map(|key| (create_entry_key(key), Reverse(self.end))));
        self.memtable.insert((create_boundary_key(next.offset), Reverse(next)));
        self.end = next;

        if self.memtable.len() >= self.options.max_memtable_keys
            || next.offset - self.memtable_offset >= self.options.max_unflushed_history_bytes
        {
            self.flush_before(next.offset)?;
        }
        Ok(())
    }

    /// Starts to flush the memtable, if it has an entry before `offset`.
    pub fn flush_before(&mut self, offset: u64) -> io::Result<()> {
        if self.memtable_offset < offset.min(self.end.offset) {
            let mut memtable = std::mem::take(&mut self.memtable);
            if self.memtable_offset == 0 {
                memtable.insert((HAS_SPELLINGS_KEY.into(), Reverse::default()));
            }
            self.start_flush(memtable)?;
            self.memtable_offset = self.end.offset;
        }
        Ok(())
    }

    /// Returns whether `position` is a boundary of the indexed history.
    pub fn has_boundary(&self, position: HistoryPosition) -> io::Result<bool> {
        if position.offset == 0 {
            return Ok(position == HistoryPosition::default());
        }
        Ok(self.find_before(&create_boundary_key(position.offset), u64::MAX)? == Some(position))
    }

    /// Returns the latest position of `key` before `end`.
    pub fn find(&self, key: &[u8], end: HistoryPosition) -> io::Result<Option<HistoryPosition>> {
        self.find_before(&create_entry_key(key), end.offset)
    }

    fn find_before(&self, key: &Slice, end_offset: u64) -> io::Result<Option<HistoryPosition>> {
        let mut recent = self.iter_memtables().flat_map(|memtable| iter_range(memtable, key, key));
        match recent.find(|(_, position)| position.offset < end_offset) {
            Some((_, position)) => Ok(Some(position)),
            None => self.tables.find(key, end_offset),
        }
    }

    /// Like `find`, for the first `limit` keys in `first..=last`.
    pub fn find_range(
        &self,
        first: &[u8],
        last: &[u8],
        limit: usize,
        end: HistoryPosition,
    ) -> io::Result<Vec<HistoryPosition>> {
        if first > last {
            return Ok(Vec::new());
        }
        let (first, last) = (create_entry_key(first), create_entry_key(last));
        let mut matches = BTreeMap::new();
        // Returns false once the rest of a sorted source cannot be among the first `limit` keys.
        let mut add_match = |key: Slice, position: HistoryPosition| {
            if position.offset < end.offset {
                let latest = matches.entry(key.clone()).or_insert(position);
                *latest = position.max(*latest);
            }
            if matches.len() > limit {
                matches.pop_last();
            }
            matches.len() < limit || matches.last_key_value().is_some_and(|(last, _)| key <= *last)
        };
        for memtable in self.iter_memtables() {
            iter_range(memtable, &first, &last)
                .all(|(key, position)| add_match(key.clone(), position));
        }
        self.tables.scan_range(&first, &last, add_match)?;
        Ok(matches.into_values().collect())
    }

    /// Iterates from the newest to the oldest.
    fn iter_memtables(&self) -> impl Iterator<Item = &Memtable> {
        std::iter::once(&self.memtable).chain(self.flushing.as_deref())
    }
}

fn iter_range<'a>(
    memtable: &'a Memtable,
    first: &Slice,
    last: &'a Slice,
) -> impl Iterator<Item = (&'a Slice, HistoryPosition)> + use<'a> {
    let latest = HistoryPosition { offset: u64::MAX, checksum: u64::MAX };
    let items = memtable.range((first.clone(), Reverse(latest))..);
    items.take_while(move |(key, _)| key <= last).map(|(key, Reverse(position))| (key, *position))
}

#[cfg(test)]
mod tests {
    use kupari_protocol::history::{HistoryBody, HistoryEntry};

    use super::*;

    #[test]
    fn released_tables_get_the_keys_of_other_spellings() -> io::Result<()> {
        // The first is in NFD, and the second in no normal form.
        for id in ["la\u{308}hetys", "\u{212b}bo-\u{e4}"] {
            let parent = tempfile::tempdir()?;
            let directory = parent.path().join("index");
            let body = HistoryBody::CancelledId(id.to_owned());
            let keys = HistoryEntry { time_ms: 0, body }.get_index_keys();
            let [start, end] = [10, 20].map(|offset| HistoryPosition { offset, checksum: offset });
            let released_keys = keys.iter().filter(|key| key.ends_with(id.as_bytes()));
            let mut memtable: Memtable =
                released_keys.map(|key| (create_entry_key(key), Reverse(start))).collect();
            assert_eq!(memtable.len(), keys.len() - 1);
            memtable.insert((create_boundary_key(end.offset), Reverse(end)));
            Tables::new(&directory).start_flush(Arc::new(memtable), 1)?;

            for is_first_start in [true, false] {
                let index = Index::open(&directory, IndexOptions::default())?;
                assert_eq!((index.get_end(), index.flushing.is_some()), (end, is_first_start));
                for key in &keys {
                    assert_eq!(index.find(key, end)?, Some(start), "{key:?}");
                }
            }
        }
        Ok(())
    }

    #[test]
    fn new_tables_are_not_scanned_for_spellings() -> io::Result<()> {
        let parent = tempfile::tempdir()?;
        let directory = parent.path().join("index");
        let options = IndexOptions { max_memtable_keys: 1, ..IndexOptions::default() };
        let end = HistoryPosition { offset: 10, checksum: 1 };
        Index::open(&directory, options)?.append(Vec::new(), end)?;
        let index = Index::open(&directory, options)?;
        assert_eq!((index.get_end(), index.flushing.is_some()), (end, false));
        Ok(())
    }
}
