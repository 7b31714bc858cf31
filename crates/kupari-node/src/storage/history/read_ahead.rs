//! Reads on other threads what an input will need, so that the core waits for no disk.
//!
//! The results only fill caches. The core's answers are the same if they are missing, late or failed.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{io, thread};

use kupari_protocol::history::{
    HistoryEntry, HistoryPosition, HistoryQuery, HistoryStore, IdKey, ReadHint,
};

use super::cache::EntryCache;
use super::ids::{IdMatch, find_id};
use super::index::IndexView;
use super::{DiskHistory, HistoryReader};

/// The parallel reads of one request. A disk with 1 ms reads then finds 10,000 old ids per second.
const MAX_THREAD_COUNT: usize = 32;
const MIN_IDS_PER_THREAD: usize = 8;
const ENTRY_CACHE_BYTES: usize = 32 << 20;
/// The ids in each of the cache's two generations.
const GENERATION_ID_COUNT: usize = 50_000;
const GENERATION_LIFETIME: Duration = Duration::from_secs(5);
const READ_AHEAD_BYTES: u64 = 16 << 10;

type EntryWithBounds = (HistoryPosition, Arc<HistoryEntry>, HistoryPosition);
/// An id's latest match among the entries before an offset, and that offset.
type CachedId = (Option<IdMatch>, u64);

/// The reads for one input. It never writes, so it may outlive the storage.
pub struct ReadAhead {
    snapshot: Snapshot,
    ids: Vec<String>,
    query: Option<HistoryQuery>,
    truncation_count: u64,
}

/// The result of a [`ReadAhead`], for [`DiskHistory::finish_read_ahead`].
pub struct ReadAheadResult {
    ids: Vec<(String, CachedId)>,
    entries: Vec<EntryWithBounds>,
    truncation_count: u64,
}

pub(super) struct ReadAheadCache {
    pub entries: EntryCache,
    /// The current generation, and the previous one.
    ids: [HashMap<String, CachedId>; 2],
    generation_start: Instant,
    /// Results from before a truncation are dropped.
    truncation_count: u64,
}

impl ReadAheadCache {
    pub fn new() -> Self {
        let entries = EntryCache::new(ENTRY_CACHE_BYTES);
        Self {
            entries,
            ids: Default::default(),
            generation_start: Instant::now(),
            truncation_count: 0,
        }
    }

    pub fn handle_truncation(&mut self) {
        *self = Self { truncation_count: self.truncation_count + 1, ..Self::new() };
    }

    pub fn get_id(&self, id: &str) -> Option<&CachedId> {
        self.ids.iter().find_map(|generation| generation.get(id))
    }

    /// Frees the results that are too old or too many.
    pub fn evict_results(&mut self) {
        let is_expired = self.generation_start.elapsed() >= GENERATION_LIFETIME;
        if is_expired || self.ids[0].len() >= GENERATION_ID_COUNT {
            self.ids[1] = std::mem::take(&mut self.ids[0]);
            self.generation_start = Instant::now();
        }
        if is_expired {
            self.entries = EntryCache::new(ENTRY_CACHE_BYTES);
        }
    }
}

impl DiskHistory {
    /// Returns the reads that `hint` needs, unless memory has all of it.
    pub fn start_read_ahead(&self, hint: ReadHint<'_>) -> Option<ReadAhead> {
        let index = self.index.get_view();
        let needs_disk = |id: &&str| {
            let mut needs_disk = false;
            IdKey::visit_lookups(id, |key| needs_disk |= index.needs_disk(key, 0..self.end.offset));
            needs_disk
        };
        let ids = Vec::from_iter(hint.ids.into_iter().filter(needs_disk).map(str::to_owned));
        let is_cached = |start| start == self.end || self.cache.get(start).is_some();
        let query = hint.query.filter(|query| !query.get_start().is_some_and(is_cached));
        let first_start = query.and_then(|query| query.get_start());
        let first_entry = first_start.and_then(|start| {
            self.read_ahead.entries.get(start).map(|(entry, next)| (start, entry, next))
        });
        (!ids.is_empty() || query.is_some()).then(|| ReadAhead {
            snapshot: Snapshot {
                reader: self.create_reader(),
                index: index.clone(),
                end: self.end,
                entries: Vec::from_iter(first_entry),
                memory_bytes: 0,
                first_allowed_offset: 0,
                needs_archive: AtomicBool::new(false),
            },
            ids,
            query,
            truncation_count: self.read_ahead.truncation_count,
        })
    }

    /// Caches `result` for the input that follows.
    pub fn finish_read_ahead(&mut self, result: ReadAheadResult) {
        let cache = &mut self.read_ahead;
        if result.truncation_count == cache.truncation_count {
            cache.evict_results();
            cache.ids[0].extend(result.ids);
            for (start, entry, next) in result.entries {
                cache.entries.insert(start, entry, next);
            }
        }
    }
}

impl ReadAhead {
    /// Like [`Self::run`], but returns `self` instead of reading the archive, which may hang.
    pub fn run_without_archive(mut self) -> Result<ReadAheadResult, Box<Self>> {
        let archived_bytes = self.snapshot.reader.0.get_archived_bytes();
        // A read of an entry includes the checksum before it.
        self.snapshot.first_allowed_offset = archived_bytes + u64::from(archived_bytes > 0);
        let result = self.read_entries();
        if std::mem::take(self.snapshot.needs_archive.get_mut()) {
            (self.snapshot.first_allowed_offset, self.snapshot.memory_bytes) = (0, 0);
            return Err(self.into());
        }
        Ok(result)
    }

    /// Blocks. A failed read is left to the core, which repeats it and handles the error.
    pub fn run(mut self) -> ReadAheadResult {
        self.read_entries()
    }

    fn read_entries(&mut self) -> ReadAheadResult {
        let chunk_length = self.ids.len().div_ceil(MAX_THREAD_COUNT).max(MIN_IDS_PER_THREAD);
        let (snapshot, mut chunks) = (&self.snapshot, self.ids.chunks(chunk_length));
        let ids = thread::scope(|scope| {
            let first_chunk = chunks.next().unwrap_or_default();
            let spawn_thread = |chunk| {
                let builder = thread::Builder::new().name("history-read".to_owned());
                builder.spawn_scoped(scope, move || snapshot.find_ids(chunk)).ok()
            };
            let threads = Vec::from_iter(chunks.filter_map(spawn_thread));
            let mut ids = snapshot.find_ids(first_chunk);
            ids.extend(threads.into_iter().flat_map(|thread| thread.join()).flatten());
            ids
        });
        let payments = ids
            .iter()
            .filter_map(|(_, (found, _))| found.as_ref()?.payment.as_ref().ok()?.as_ref());
        let result = HistoryQuery::read_statements(&mut self.snapshot, payments).and_then(|()| {
            self.query.map_or(Ok(()), |query| query.read_entries(&mut self.snapshot))
        });
        if let Err(error) = result {
            tracing::debug!(%error, "a read ahead of the history ended early");
        }
        ReadAheadResult {
            ids,
            entries: std::mem::take(&mut self.snapshot.entries),
            truncation_count: self.truncation_count,
        }
    }
}

/// A read-only history that keeps the entries that it has read.
struct Snapshot {
    reader: HistoryReader,
    index: IndexView,
    end: HistoryPosition,
    entries: Vec<EntryWithBounds>,
    memory_bytes: usize,
    /// An entry before this offset is not read, and sets `needs_archive`.
    first_allowed_offset: u64,
    needs_archive: AtomicBool,
}

impl Snapshot {
    fn check_offset(&self, offset: u64) -> io::Result<()> {
        if offset < self.first_allowed_offset {
            self.needs_archive.store(true, Ordering::Relaxed);
            return Err(io::Error::other("the entry is in the archive"));
        }
        Ok(())
    }

    /// Fails if a lookup of `key` may read an entry that [`Self::check_offset`] refuses.
    fn check_key(&self, key: IdKey<'_>) -> io::Result<()> {
        if self.first_allowed_offset == 0 {
            return Ok(());
        }
        let locations = self.index.find_id_locations(key, 0..self.first_allowed_offset)?;
        locations.into_iter().try_for_each(|location| self.check_offset(location.entry_offset))
    }

    fn find_ids(&self, ids: &[String]) -> Vec<(String, CachedId)> {
        let (mut results, mut last_entry) = (Vec::new(), None);
        let mut scanner = self.reader.create_scanner(READ_AHEAD_BYTES);
        let mut read_entry = |start: HistoryPosition| {
            let (_, entry) = match last_entry.take().filter(|(other, _)| *other == start) {
                Some(last) => last_entry.insert(last),
                None => last_entry.insert((start, Arc::new(scanner.read_entry(start.offset)?.0))),
            };
            Ok(entry.clone())
        };
        for id in ids {
            IdKey::visit_lookups(id, |key| {
                let found = self.check_key(key).and_then(|()| {
                    find_id(&self.index, &self.reader.0, key, 0..self.end.offset, &mut read_entry)
                });
                let found = found.ok().filter(|_| !key.is_normalized);
                results.extend(found.map(|found| (key.text.to_owned(), (found, self.end.offset))));
            });
        }
        results
    }
}

impl HistoryStore for Snapshot {
    fn get_end(&self) -> HistoryPosition {
        self.end
    }

    fn contains(&mut self, position: HistoryPosition) -> io::Result<bool> {
        Ok(position.offset <= self.end.offset && self.index.has_boundary(position)?)
    }

    fn read(&mut self, start: HistoryPosition) -> io::Result<(Arc<HistoryEntry>, HistoryPosition)> {
        // A reader that pages through a large entry decodes it once.
        if let Some((_, entry, next)) = self.entries.last().filter(|last| last.0 == start) {
            return Ok((entry.clone(), *next));
        }
        if self.memory_bytes > ENTRY_CACHE_BYTES / 2 {
            return Err(io::Error::other("the entries exceed half of the cache"));
        }
        self.check_offset(start.offset)?;
        let (entry, next) = self.reader.create_scanner(0).read_entry(start.offset)?;
        self.memory_bytes += entry.estimate_memory_bytes();
        Ok((self.entries.push_mut((start, entry.into(), next)).1.clone(), next))
    }

    /// Fills only the page cache.
    fn read_encoded(&mut self, start: HistoryPosition) -> io::Result<(Vec<u8>, HistoryPosition)> {
        self.check_offset(start.offset)?;
        self.reader.create_scanner(0).read_encoded(start.offset)
    }

    fn find(&mut self, key: &[u8]) -> io::Result<Option<HistoryPosition>> {
        Ok(self.find_range(key, key, 1)?.pop())
    }

    fn find_range(
        &mut self,
        first: &[u8],
        last: &[u8],
        limit: usize,
    ) -> io::Result<Vec<HistoryPosition>> {
        self.index.find_range(first, last, limit, self.end)
    }

    fn append(&mut self, _: Arc<HistoryEntry>) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn truncate(&mut self, _: HistoryPosition) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }
}
