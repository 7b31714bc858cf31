//! The index of the history: recent keys in memory, the rest in sorted runs.
//!
//! It has the fingerprint of each id, and the entries' other keys in full. It keeps every position
//! that a key ever had. So it can answer for any prefix of the history, and a truncation does not
//! have to change it.

mod block;
mod keys;
mod memtable;
mod view;

use std::path::{Path, PathBuf};
use std::sync::{Arc, RwLock};
use std::time::{Duration, Instant};
use std::{fs, io};

use kupari_protocol::history::{HistoryEntry, HistoryPosition};

use self::keys::Fingerprinter;
pub(super) use self::keys::IdLocation;
use self::memtable::Memtable;
pub(super) use self::view::IndexView;
use self::view::read_memtable;
use super::job::Job;
use crate::storage::file::{
    create_private_leaf_directory, is_corruption, is_existing_path, remove_directory, rename_path,
};
use crate::storage::runs::RunSet;

/// The presence of this file in the index's directory makes `open` discard the index.
const INVALID_MARKER_FILE: &str = "invalid";
/// So does this file, which the index of data versions 2 to 7 has.
const RELEASED_MANIFEST_FILE: &str = "current";
const RUN_DIRECTORY: &str = "runs";
/// An append waits only if the disk is this many memtables behind, as during a rebuild.
const MAX_UNFLUSHED_COUNT: usize = 8;
/// How long a flushed memtable stays, because the answers to its payments are still being built.
const FLUSHED_LIFETIME: Duration = Duration::from_secs(2);

/// When the keys in memory are flushed to a run.
#[derive(Clone, Copy, Debug)]
pub(in crate::storage) struct IndexOptions {
    /// Bounds memory. An id takes about 400 bytes with its payment.
    pub max_memtable_keys: usize,
    /// Bounds how much of the history `open` has to read.
    pub max_unflushed_history_bytes: u64,
    /// The bits of a fingerprint that are used. Tests clear most, so that ids collide.
    pub fingerprint_mask: u64,
}

impl Default for IndexOptions {
    fn default() -> Self {
        Self {
            max_memtable_keys: 16_384,
            max_unflushed_history_bytes: 16 << 20,
            fingerprint_mask: u64::MAX,
        }
    }
}

pub(super) struct Index {
    directory: PathBuf,
    options: IndexOptions,
    view: IndexView,
    /// Writes the oldest of the full memtables that no run covers.
    flush: Job,
    runs: Arc<RunSet>,
    /// When the last memtable was started.
    rotation_time: Instant,
    end: HistoryPosition,
}

impl Index {
    /// Opens the index in `directory`, or an empty one if that is missing or damaged.
    pub fn open(directory: &Path, options: IndexOptions) -> io::Result<Self> {
        for name in [INVALID_MARKER_FILE, RELEASED_MANIFEST_FILE] {
            if is_existing_path(&directory.join(name))? {
                tracing::warn!(
                    "rebuilding the history index, which is damaged or from an earlier version"
                );
                discard_directory(directory).map_err(io::Error::other)?;
            }
        }
        Self::new(directory, options, RunSet::open(&directory.join(RUN_DIRECTORY))?)
    }

    fn new(directory: &Path, options: IndexOptions, run_set: RunSet) -> io::Result<Self> {
        let runs = run_set.poll_runs()?;
        let coverage = runs.last().map(|run| run.get_coverage());
        let (end, seed) =
            coverage.map_or((HistoryPosition::default(), rand::random()), |it| (it.end, it.seed));
        let fingerprinter = Fingerprinter { seed, mask: options.fingerprint_mask };
        let memtables = vec![Arc::new(Memtable::new(end, seed).into())];
        Ok(Self {
            directory: directory.to_owned(),
            options,
            view: IndexView { fingerprinter, runs, memtables },
            flush: Job::default(),
            runs: run_set.into(),
            rotation_time: Instant::now(),
            end,
        })
    }

    /// Returns the position after the last indexed entry.
    pub fn get_end(&self) -> HistoryPosition {
        self.end
    }

    pub fn get_view(&self) -> &IndexView {
        &self.view
    }

    /// Removes every key.
    pub fn clear(&mut self) -> io::Result<()> {
        *self = Self::new(
            &self.directory,
            self.options,
            RunSet::new(&self.directory.join(RUN_DIRECTORY)),
        )?;
        discard_directory(&self.directory)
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

    /// Indexes `entry`, whose frame is between the end of the index and `next`.
    pub fn append(
        &mut self,
        entry: &Arc<HistoryEntry>,
        encoded: Vec<u8>,
        next: HistoryPosition,
    ) -> io::Result<()> {
        let mut memtable =
            self.get_last_memtable().write().expect("no code panics while it holds a memtable");
        memtable.add_entry(self.view.fingerprinter, entry, encoded, next);
        let is_full = memtable.get_key_count() >= self.options.max_memtable_keys
            || next.offset - memtable.coverage.start.offset
                >= self.options.max_unflushed_history_bytes;
        drop(memtable);
        self.end = next;
        self.flush_before(if is_full { next.offset } else { 0 })
    }

    /// Starts to flush the last memtable if it has an entry before `offset`, and takes the results
    /// of the background work. Call it periodically.
    pub fn flush_before(&mut self, offset: u64) -> io::Result<()> {
        if read_memtable(self.get_last_memtable()).coverage.start.offset
            < offset.min(self.end.offset)
        {
            let memtable = Memtable::new(self.end, self.view.fingerprinter.seed);
            self.view.memtables.push(Arc::new(memtable.into()));
            self.rotation_time = Instant::now();
        }
        if self.view.memtables.len() > MAX_UNFLUSHED_COUNT {
            self.flush.wait_for_completion()?;
        }
        self.advance_flush().map(drop)
    }

    /// Starts the next flush unless one is running. Returns whether any is left.
    fn advance_flush(&mut self) -> io::Result<bool> {
        if !self.flush.poll_completion()? {
            return Ok(true);
        }
        self.view.runs = self.runs.poll_runs()?;
        let flushed_offset = self.view.runs.last().map_or(0, |run| run.get_coverage().end.offset);
        let full_memtables = &self.view.memtables[..self.view.memtables.len() - 1];
        let flushed_count = full_memtables
            .partition_point(|it| read_memtable(it).coverage.end.offset <= flushed_offset);
        let unflushed = full_memtables.get(flushed_count).cloned();
        let is_last_retained =
            unflushed.is_none() && self.rotation_time.elapsed() < FLUSHED_LIFETIME;
        self.view.memtables.drain(..flushed_count.saturating_sub(is_last_retained.into()));
        let Some(memtable) = unflushed else { return Ok(false) };
        let (runs, directory) = (self.runs.clone(), self.directory.clone());
        self.flush = Job::spawn("index-flush", move || {
            create_private_leaf_directory(&directory)?;
            read_memtable(&memtable).write_run(&runs)
        })?;
        Ok(true)
    }

    /// Blocks until runs cover every full memtable.
    pub fn finish_flushes(&mut self) -> io::Result<()> {
        while self.advance_flush()? {
            self.flush.wait_for_completion()?;
        }
        Ok(())
    }

    fn get_last_memtable(&self) -> &RwLock<Memtable> {
        self.view.memtables.last().expect("the growing memtable is never removed")
    }
}

/// Renames `directory` first, so that a crash leaves the whole index or none of it.
fn discard_directory(directory: &Path) -> io::Result<()> {
    let discarded = directory.with_extension("discarded");
    remove_directory(&discarded)?;
    if is_existing_path(directory)? {
        rename_path(directory, &discarded)?;
    }
    remove_directory(&discarded)
}

impl Drop for Index {
    /// The next `open` may need the keys of an entry that is damaged by now.
    fn drop(&mut self) {
        if let Err(error) = self.finish_flushes() {
            tracing::warn!(%error, "cannot flush the history index");
        }
    }
}
