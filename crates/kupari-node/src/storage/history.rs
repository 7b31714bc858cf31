//! The member's history on disk: a file of frames, an index derived from it, and a cache.

mod archive;
mod archive_limit;
mod archiver;
mod cache;
mod damage;
mod file;
mod ids;
mod increment;
mod index;
mod job;
mod prefetcher;
mod read_ahead;
mod reader;
mod refill;
mod scrub;

use std::collections::HashMap;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use kupari_protocol::history::{
    DamagedEntryError, HistoryEntry, HistoryPosition, HistoryStore, IdKey, IdState, OwnPayment,
};
use kupari_types::encoding::{decode, encode};

use super::directory::{CATALOG_FILE, HISTORY_FILE, INDEX_DIRECTORY, LockedDirectory};
use super::file::{create_corruption_error, is_corruption, is_existing_path};
pub use archiver::ArchiveConfig;
use archiver::{ArchiveTask, Archiver};
use cache::EntryCache;
pub(super) use file::HistoryFile;
use ids::IdMatch;
pub(super) use increment::IncrementWriter;
use index::Index;
pub(super) use index::IndexOptions;
use prefetcher::Prefetcher;
use read_ahead::ReadAheadCache;
pub use read_ahead::{ReadAhead, ReadAheadResult};
pub use reader::{EntryScanner, HistoryReader};
pub(super) use refill::refill_history;
pub(crate) use refill::{EntrySource, read_unindexed_entry};
use scrub::Scrub;

/// For the entries that were appended or read last.
const CACHE_BYTES: usize = 2 << 20;

type Observer = Box<dyn Fn(&HistoryEntry) + Send>;

/// The [`HistoryStore`] of a real node. After any error but a [`DamagedEntryError`] it must be dropped,
/// and the storage opened again.
///
/// The index may be *ahead* of the history: it can cover entries that a truncation or a restart
/// removed. Lookups ignore those, and appending the same entries again leaves the index as it is.
/// So the truncation and replay at every boot cost no index work. Only appending a different
/// entry, which takes a restored backup, rebuilds the index.
pub struct DiskHistory {
    file: Arc<HistoryFile>,
    /// Covers a history of which this one is a prefix.
    index: Index,
    cache: EntryCache,
    read_ahead: ReadAheadCache,
    prefetcher: Prefetcher,
    /// The end of the entry that was last read from the file. It is a boundary, so a reader that
    /// continues there needs no index lookup.
    last_read_end: HistoryPosition,
    end: HistoryPosition,
    scrub: Option<Scrub>,
    /// The damaged entry at which the scrub has stopped.
    scrub_resume_position: Option<HistoryPosition>,
    /// The damaged entry that was found last.
    damage: Option<DamagedEntryError>,
    /// When `damage` was first set, or an entry was last repaired.
    repair_progress_time: Instant,
    /// Set if a start or the scrub finds damage, of unknown extent, until the scrub reaches the end.
    needs_verification: bool,
    has_repair_marker: bool,
    archiver: Option<Archiver>,
    observer: Option<Observer>,
    /// Declared last, so that all threads have stopped when the lock is released.
    directory: Arc<LockedDirectory>,
}

/// Checks every frame before `end` of the history in `data_directory`, without its index.
pub(super) fn verify_history(data_directory: &Path, end: HistoryPosition) -> io::Result<()> {
    let file = HistoryFile::open(&data_directory.join(HISTORY_FILE), end)?;
    file.verify_frames(HistoryPosition::default(), end, u64::MAX).map(drop)
}

/// Fails unless the history in `data_directory` reaches `end`. It reads only that position.
pub(super) fn check_history_end(data_directory: &Path, end: HistoryPosition) -> io::Result<()> {
    HistoryFile::open_read_only(&data_directory.join(HISTORY_FILE), end)?.check_end(end)
}

/// Frees the archived bytes of the history in `data_directory`, which a copy may have filled in.
pub(super) fn release_archived_bytes(data_directory: &Path) -> io::Result<()> {
    if is_existing_path(&data_directory.join(CATALOG_FILE))? {
        HistoryFile::open(&data_directory.join(HISTORY_FILE), file::UNKNOWN_END)?
            .release_archived_bytes()?;
    }
    Ok(())
}

impl DiskHistory {
    /// Opens the history as it was at `end`, without changing its file. Returns an error for
    /// which `is_corruption` holds only if the file is damaged where the index does not cover it,
    /// or in the segment that contains `end`.
    pub(super) fn open(
        directory: Arc<LockedDirectory>,
        end: HistoryPosition,
        options: IndexOptions,
    ) -> io::Result<Self> {
        let file = Arc::new(HistoryFile::open(&directory.get_path().join(HISTORY_FILE), end)?);
        // A truncation to `end` copies these frames from their segment, and then stops using it.
        file.verify_segment_before(end.offset)?;
        let end_error = match file.check_end(end) {
            Err(error) if !is_corruption(&error) => return Err(error),
            result => result.err(),
        };
        let index = Index::open(&directory.get_index_parent().join(INDEX_DIRECTORY), options)?;
        let mut history = Self {
            file,
            index,
            cache: EntryCache::new(CACHE_BYTES),
            read_ahead: ReadAheadCache::new(),
            prefetcher: Prefetcher::default(),
            last_read_end: HistoryPosition::default(),
            end,
            scrub: None,
            scrub_resume_position: None,
            damage: None,
            repair_progress_time: Instant::now(),
            needs_verification: end_error.is_some(),
            has_repair_marker: false,
            archiver: None,
            observer: None,
            directory,
        };
        if history.is_fully_indexed()? {
            if let Some(error) = end_error {
                tracing::error!(%error, "keeping the log, because the index covers the history");
            }
            return Ok(history);
        }
        end_error.map_or(Ok(()), Err)?;
        if !history.is_index_compatible()? {
            // If the file is what is damaged, an earlier snapshot may still need the index.
            history.verify_from(HistoryPosition::default())?;
            history.index.clear().map_err(|error| history.index.isolate_error(error))?;
        }
        history.extend_index()?;
        Ok(history)
    }

    /// Checks every frame after the boundary `start`.
    pub(super) fn verify_from(&self, start: HistoryPosition) -> io::Result<()> {
        self.file.verify_frames(start, self.end, u64::MAX).map(drop)
    }

    /// From now on, moves all but the newest history to the archive. History that is archived
    /// already is read without this.
    pub(super) fn enable_archiving(&mut self, config: &ArchiveConfig) -> io::Result<()> {
        self.start_archiver(&config.directory, u64::from(config.local_history_mib.get()) << 20)
    }

    pub(super) fn start_archiver(&mut self, directory: &Path, local_bytes: u64) -> io::Result<()> {
        self.archiver = None;
        let task = self.create_archive_task(directory, local_bytes)?;
        self.archiver = Some(Archiver::start(Arc::new(task))?);
        Ok(())
    }

    pub(super) fn create_archive_task(
        &self,
        directory: &Path,
        local_bytes: u64,
    ) -> io::Result<ArchiveTask> {
        ArchiveTask::new(self.file.clone(), directory, local_bytes, self.end)
    }

    /// Returns the number of bytes of the history that are not in the data directory.
    pub fn get_archived_bytes(&self) -> u64 {
        self.file.get_archived_bytes()
    }

    /// Calls `observer` with each entry that is appended from now on.
    pub fn set_observer(&mut self, observer: impl Fn(&HistoryEntry) + Send + 'static) {
        self.observer = Some(Box::new(observer));
    }

    fn start_scrub(&mut self, start: HistoryPosition) -> io::Result<()> {
        self.scrub_resume_position = None;
        self.scrub = Some(Scrub::start(self.file.clone(), start, self.end)?);
        Ok(())
    }

    /// Returns the directory for the indexes of this history.
    pub fn get_index_parent(&self) -> &Path {
        self.directory.get_index_parent()
    }

    /// Returns read-only access for other threads.
    pub fn create_reader(&self) -> HistoryReader {
        HistoryReader(self.file.clone(), None)
    }

    pub(super) fn get_file(&self) -> &Arc<HistoryFile> {
        &self.file
    }

    /// Returns whether the index covers a prefix of the history. Equal chained checksums at one
    /// boundary imply equal entries before it.
    fn is_index_compatible(&self) -> io::Result<bool> {
        let index_end = self.index.get_end();
        Ok(index_end.offset <= self.end.offset && self.file.has_checksum_at(index_end)?)
    }

    /// Returns whether the history is a prefix of what the index covers.
    fn is_fully_indexed(&self) -> io::Result<bool> {
        match self.index.get_view().has_boundary(self.end) {
            Err(error) if is_corruption(&error) => Ok(false),
            result => result,
        }
    }

    /// Indexes the entries between the end of the index and the end of the history.
    fn extend_index(&mut self) -> io::Result<()> {
        while self.index.get_end().offset < self.end.offset {
            let start = self.index.get_end();
            let (encoded, next) = self.file.read(start, self.end)?;
            let entry = self.file.decode_entry(&encoded, start.offset)?.into();
            let result = self.index.append(&entry, encoded, next);
            result.map_err(|error| self.index.isolate_error(error))?;
        }
        self.index.finish_flushes().map_err(|error| self.index.isolate_error(error))
    }

    fn append_entry(&mut self, entry: Arc<HistoryEntry>, encoded: Vec<u8>) -> io::Result<()> {
        self.record_corruption(|history| {
            let start = history.end;
            let next = start.advance(&encoded);
            if history.index.get_end() != start && !history.index.get_view().has_boundary(next)? {
                tracing::warn!(offset = start.offset, "the history diverged; rebuilding its index");
                history.index.clear()?;
                history.extend_index()?;
            }
            history.file.append(&encoded, next)?;
            if history.index.get_end() == start {
                history.index.append(&entry, encoded, next)?;
            }
            if let Some(observer) = &history.observer {
                observer(&entry);
            }
            history.cache.insert(start, entry, next);
            history.end = next;
            if let Some(archiver) = &history.archiver {
                archiver.advance(next);
            }
            Ok(())
        })
    }

    /// Returns the latest entry with `key`.
    fn find_id(&mut self, key: IdKey<'_>) -> io::Result<Option<IdMatch>> {
        let cached = self.read_ahead.get_id(key.text).filter(|_| !key.is_normalized);
        let (cached_match, start_offset) = cached.cloned().unwrap_or_default();
        let found = self.record_corruption(|Self { index, file, cache, end, .. }| {
            let read_entry = |start| {
                if let Some((entry, _)) = cache.get(start) {
                    return Ok(entry);
                }
                let (encoded, next) = file.read(start, *end)?;
                let entry = Arc::new(file.decode_entry(&encoded, start.offset)?);
                cache.insert(start, entry.clone(), next);
                Ok(entry)
            };
            ids::find_id(index.get_view(), file, key, start_offset..end.offset, read_entry)
        })?;
        if let Some(IdMatch { payment: Err(damage), .. }) = &found {
            self.note_damage(damage);
        }
        Ok(found.or(cached_match))
    }

    /// Runs `operation`. Notes a damaged entry, whose keys only the index still has. Any other
    /// corruption makes the next `open` rebuild the index.
    fn record_corruption<T>(
        &mut self,
        operation: impl FnOnce(&mut Self) -> io::Result<T>,
    ) -> io::Result<T> {
        operation(self).inspect_err(|error| {
            if let Some(damage) = DamagedEntryError::find_in(error) {
                self.note_damage(damage);
            } else if is_corruption(error) {
                self.index.invalidate();
            }
        })
    }
}

impl HistoryStore for DiskHistory {
    fn get_end(&self) -> HistoryPosition {
        self.end
    }

    fn contains(&mut self, position: HistoryPosition) -> io::Result<bool> {
        if position.offset >= self.end.offset {
            return Ok(position == self.end);
        }
        if position == self.last_read_end {
            return Ok(true);
        }
        // The file cannot answer this: a payment's reference can imitate a frame.
        self.record_corruption(|history| history.index.get_view().has_boundary(position))
    }

    fn append(&mut self, entry: Arc<HistoryEntry>) -> io::Result<()> {
        let encoded = encode(&entry);
        self.append_entry(entry, encoded)
    }

    fn append_encoded(&mut self, encoded: Vec<u8>) -> io::Result<()> {
        self.append_entry(decode(&encoded)?, encoded)
    }

    fn read(&mut self, start: HistoryPosition) -> io::Result<(Arc<HistoryEntry>, HistoryPosition)> {
        if let Some(cached) = self.cache.get(start).or_else(|| self.read_ahead.entries.get(start)) {
            self.last_read_end = cached.1;
            return Ok(cached);
        }
        let (encoded, next) = self.read_encoded(start)?;
        let entry = Arc::new(
            self.record_corruption(|history| history.file.decode_entry(&encoded, start.offset))?,
        );
        self.cache.insert(start, entry.clone(), next);
        Ok((entry, next))
    }

    fn read_encoded(&mut self, start: HistoryPosition) -> io::Result<(Vec<u8>, HistoryPosition)> {
        if start == self.end || !self.contains(start)? {
            let message = format!("no history entry starts at {start:?}");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let (encoded, next) =
            self.record_corruption(|history| history.file.read(start, history.end))?;
        self.last_read_end = next;
        Ok((encoded, next))
    }

    fn poll_entry(
        &mut self,
        start: HistoryPosition,
    ) -> io::Result<Option<(Arc<HistoryEntry>, HistoryPosition)>> {
        let archived_bytes = self.get_archived_bytes();
        if start.offset < archived_bytes {
            self.prefetcher.poll_entry(self.create_reader(), start, archived_bytes)
        } else {
            self.read(start).map(Some)
        }
    }

    fn find(&mut self, key: &[u8]) -> io::Result<Option<HistoryPosition>> {
        match IdKey::decode_key(key) {
            Some(key) => Ok(self.find_id(key)?.map(|found| found.start)),
            None => Ok(self.find_range(key, key, 1)?.pop()),
        }
    }

    fn find_id_state(&mut self, id: &str) -> io::Result<IdState> {
        Ok(self.find_id(IdKey::from_id(id))?.map_or(IdState::Unused, |found| found.state))
    }

    fn find_payments(&mut self, ids: &[&str]) -> io::Result<HashMap<String, OwnPayment>> {
        let mut payments = HashMap::with_capacity(ids.len());
        for &id in ids {
            let payment = self.find_id(IdKey::from_id(id))?.map_or(Ok(None), |found| found.payment);
            let payment =
                payment.map_err(|damage| io::Error::new(io::ErrorKind::InvalidData, damage))?;
            payments.extend(payment.map(|payment| (id.to_owned(), payment)));
        }
        Ok(payments)
    }

    fn find_range(
        &mut self,
        first: &[u8],
        last: &[u8],
        limit: usize,
    ) -> io::Result<Vec<HistoryPosition>> {
        self.record_corruption(|history| {
            history.index.get_view().find_range(first, last, limit, history.end)
        })
    }

    fn get_damaged_position(&self) -> Option<HistoryPosition> {
        self.damage.as_ref().map(|damage| damage.start)
    }

    fn repair_entry(&mut self, entry: &HistoryEntry) -> io::Result<()> {
        let Some(start) = self.get_damaged_position() else { return Ok(()) };
        let encoded = encode(entry);
        if self.contains(start.advance(&encoded))? {
            self.file.check_in_place()?;
            self.file.rewrite_frame(start, &encoded)?;
            self.repair_progress_time = Instant::now();
            self.recheck_damage()?;
        }
        Ok(())
    }

    fn truncate(&mut self, end: HistoryPosition) -> io::Result<()> {
        if end == self.end {
            return Ok(());
        }
        self.record_corruption(|history| {
            if !history.contains(end)? {
                let reason = format_args!("it does not contain {end:?}");
                return Err(create_corruption_error(history.file.get_path(), reason));
            }
            let is_scrubbing = history.is_scrubbing_enabled();
            history.damage.take_if(|damage| damage.start.offset >= end.offset);
            let archive_task = history.archiver.take().map(Archiver::into_task);
            history.file.truncate(end)?;
            (history.cache, history.last_read_end) = (EntryCache::new(CACHE_BYTES), <_>::default());
            history.read_ahead.handle_truncation();
            history.end = end;
            if let Some(task) = archive_task {
                task.set_end(end);
                history.archiver = Some(Archiver::start(task)?);
            }
            if is_scrubbing { history.start_scrub(HistoryPosition::default()) } else { Ok(()) }
        })
    }
}
