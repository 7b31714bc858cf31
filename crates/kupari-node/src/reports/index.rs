//! An inverted index over the history, in immutable segments that are never merged.
//!
//! Each segment covers a few MiB of the history, so its postings are written once, and a page of recent
//! payments reads one segment. A lookup of an id or a text first asks a directory, which is merged,
//! for the segments that have it. The index is derived: whatever is torn, damaged or from another
//! history is discarded and built again.

mod directory;
mod key;
mod segment;

use std::fs::{self, OpenOptions};
use std::io;
use std::ops::RangeInclusive;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use kupari_protocol::history::HistoryPosition;

pub(super) use self::directory::KeysBySegment;
pub(super) use self::key::{Class, Key};
use self::segment::{OFFSET_BITS, SegmentBuilder, SegmentFile};
pub(super) use self::segment::{Segment, TimeRange};
use crate::storage::runs::{Coverage, RunSet, Runs};
use crate::storage::{HistoryReader, SEARCH_RUNS_DIRECTORY};

/// How much of the history a segment covers, up to the end of an entry. A larger value means
/// fewer reads per lookup, and a longer scan where a settlement starts.
pub(super) const SEGMENT_BYTES: u64 = 4 << 20;
const _: () = assert!(SEGMENT_BYTES <= 1 << OFFSET_BITS);
/// A segment also ends at this many postings, because each query copies those of the newest one.
const SEGMENT_POSTINGS: usize = 1 << 18;
/// The read size of a sequential scan of the history.
pub(super) const SCAN_BUFFER_BYTES: u64 = 256 << 10;

pub(super) struct SearchIndex {
    path: PathBuf,
    segment_bytes: u64,
    file: Arc<SegmentFile>,
    /// The file offset after the last sealed segment.
    file_length: u64,
    sealed: Vec<Arc<Segment>>,
    tail: SegmentBuilder,
    /// Covers exactly the sealed segments.
    directory: RunSet,
}

/// The history and its index as of one instant. It holds no lock.
pub struct IndexView {
    pub(super) history: HistoryReader,
    /// Contiguous from the start of the history, oldest first.
    pub(super) segments: Vec<Arc<Segment>>,
    /// Covers all segments but the last.
    directory: Runs,
    file: Arc<SegmentFile>,
}

impl IndexView {
    /// Finds the segments that have the single `keys` of ids, texts or fingerprints. Blocks.
    pub(super) fn locate_keys(&self, keys: &[RangeInclusive<Key>]) -> io::Result<KeysBySegment> {
        KeysBySegment::find_keys(&self.directory, self.segments.len() - 1, keys)
            .inspect_err(|_| self.file.is_corrupt.store(true, Ordering::Relaxed))
    }
}

impl SearchIndex {
    /// Opens the file at `path`, and keeps the segments before the first that is not intact.
    pub fn open(path: &Path, segment_bytes: u64) -> io::Result<Self> {
        let file = OpenOptions::new()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .open(path)?;
        let mut index = Self {
            path: path.to_owned(),
            segment_bytes,
            file: Arc::new(SegmentFile { file, is_corrupt: false.into() }),
            file_length: 0,
            sealed: Vec::new(),
            tail: SegmentBuilder::new(HistoryPosition::default()),
            directory: RunSet::open(&path.with_file_name(SEARCH_RUNS_DIRECTORY))?,
        };
        let coverage = index.directory.poll_runs()?.last().map(|run| run.get_coverage());
        let end = coverage.map(|coverage| coverage.end).unwrap_or_default();
        while index.get_end() < end && index.load_segment().is_ok() {}
        if index.get_end() != end {
            index.clear()?;
        }
        index.file.file.set_len(index.file_length)?;
        Ok(index)
    }

    /// Replaces the tail with the segment at the end of the known part of the file.
    fn load_segment(&mut self) -> io::Result<()> {
        let (segment, file_length) = Segment::load(&self.file, self.file_length)?;
        if segment.summary.start_offset != self.tail.summary.start_offset
            || file_length > self.file.file.metadata()?.len()
        {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "incomplete index segment"));
        }
        self.tail = SegmentBuilder::new(segment.summary.end);
        self.sealed.push(Arc::new(segment));
        self.file_length = file_length;
        Ok(())
    }

    /// Returns the position after the last indexed entry.
    pub fn get_end(&self) -> HistoryPosition {
        self.tail.summary.end
    }

    pub fn is_corrupt(&self) -> bool {
        self.file.is_corrupt.load(Ordering::Relaxed)
    }

    /// Starts a new file. Existing views keep reading the old one.
    pub fn clear(&mut self) -> io::Result<()> {
        tracing::warn!("rebuilding the search index");
        let runs_path = self.path.with_file_name(SEARCH_RUNS_DIRECTORY);
        self.directory = RunSet::new(&runs_path);
        if runs_path.exists() {
            fs::remove_dir_all(&runs_path)?;
        }
        if self.path.exists() {
            fs::remove_file(&self.path)?;
        }
        *self = Self::open(&self.path, self.segment_bytes)?;
        Ok(())
    }

    /// Indexes the entries that start below `end_offset`, and stops after sealing a segment. After
    /// an error the index must be opened again.
    pub fn extend(&mut self, history: &HistoryReader, end_offset: u64) -> io::Result<()> {
        if self.get_end().offset < end_offset && !history.has_checksum_at(self.get_end())? {
            self.clear()?;
        }
        let mut scanner = history.create_scanner(SCAN_BUFFER_BYTES);
        while self.get_end().offset < end_offset {
            let (entry, next) = scanner.read_entry(self.get_end().offset)?;
            self.tail.add_entry(&entry, next);
            if self.tail.get_history_bytes() >= self.segment_bytes
                || self.tail.get_posting_count() >= SEGMENT_POSTINGS
            {
                self.tail.write_segment(&self.file.file, self.file_length)?;
                let start = self.sealed.last().map(|it| it.summary.end).unwrap_or_default();
                let coverage = Coverage { start, end: self.get_end(), seed: 0 };
                let keys = self.tail.lookup_keys.iter().copied();
                directory::add_segment(&self.directory, coverage, self.sealed.len(), keys)?;
                return self.load_segment();
            }
        }
        Ok(())
    }

    pub fn create_view(&mut self, history: HistoryReader) -> io::Result<IndexView> {
        let tail = Arc::new(self.tail.create_snapshot());
        let segments = self.sealed.iter().cloned().chain([tail]).collect();
        // A merge that has failed may have read a corrupt run.
        let directory = self.directory.poll_runs().inspect_err(|error| {
            self.file
                .is_corrupt
                .fetch_or(error.kind() == io::ErrorKind::InvalidData, Ordering::Relaxed);
        })?;
        Ok(IndexView { history, segments, directory, file: self.file.clone() })
    }
}
