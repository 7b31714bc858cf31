//! One immutable file of sorted records.
//!
//! It has pages, a filter and a summary, each followed by a checksum, and then the offset of the
//! summary. All else is durable before the summary is written, so a file with a summary is complete.

use std::fs::{File, OpenOptions};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_protocol::history::HistoryPosition;
use kupari_types::encoding::{decode, encode};

use super::filter::Filter;
use super::page::{
    Record, compute_checksum, create_hasher, find_key_hash, read_record, write_record,
};
use crate::storage::file::{create_corruption_error, describe_error, get_parent, is_media_error};

const FORMAT_VERSION: u32 = 2;
const PAGE_BYTES: usize = if cfg!(test) { 256 } else { 4_000 };
/// The size of each write, and of each read of a merge.
const BUFFER_BYTES: usize = 256 << 10;
/// A writer syncs after this much, so that a sync of the log never queues behind gigabytes.
const SYNC_BYTES: u64 = 16 << 20;
const TRAILER_BYTES: u64 = size_of::<u64>() as u64;

/// The part of the history from which a run is derived.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Coverage {
    pub start: HistoryPosition,
    pub end: HistoryPosition,
    /// The seed of the hashed keys. Runs with different seeds are never combined.
    pub seed: u64,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Summary {
    format_version: u32,
    coverage: Coverage,
    hashed_key_count: u64,
    /// The file offset of each page, and then those of the filter and of the summary.
    offsets: Vec<u64>,
    /// The first keys of all pages, and where each of those ends.
    first_keys: Vec<u8>,
    first_key_ends: Vec<u64>,
}

pub(crate) struct Run {
    file: File,
    path: PathBuf,
    summary: Summary,
    filter: Filter,
}

impl Run {
    pub(super) fn open(path: &Path) -> io::Result<Self> {
        let file = File::open(path).map_err(describe_error("open", path))?;
        let length = file.metadata().map_err(describe_error("inspect", path))?.len();
        let (summary, filter) = (Summary::default(), Filter(Vec::new()));
        let mut run = Self { file, path: path.to_owned(), summary, filter };
        let trailer_offset = length.saturating_sub(TRAILER_BYTES);
        let summary_offset: u64 = decode(&run.read_bytes(trailer_offset..length)?)?;
        let summary_range = summary_offset.min(trailer_offset)..trailer_offset;
        // The trailer has no checksum, so it may name the whole file.
        run.verify_in_chunks(summary_range.clone())?;
        run.summary = decode(&run.read_checked(summary_range)?)?;
        match run.summary.offsets[..] {
            [.., start, end] if run.summary.format_version == FORMAT_VERSION => {
                run.filter = Filter(run.read_checked(start..end)?);
                Ok(run)
            }
            _ => Err(create_corruption_error(path, "it has another format version")),
        }
    }

    pub fn get_coverage(&self) -> Coverage {
        self.summary.coverage
    }

    pub(super) fn get_path(&self) -> &Path {
        &self.path
    }

    pub(super) fn get_byte_count(&self) -> u64 {
        self.summary.offsets[self.get_page_count()]
    }

    pub(super) fn get_hashed_key_count(&self) -> u64 {
        self.summary.hashed_key_count
    }

    /// Returns false if the run has no key with this `hash`. Reads only memory.
    pub fn may_contain(&self, hash: u64) -> bool {
        self.filter.may_contain(hash)
    }

    /// Calls `visit` with the records whose keys are in `first..=last`, until that returns false.
    pub fn scan_range(
        &self,
        first: &[u8],
        last: &[u8],
        mut visit: impl FnMut(Record<'_>) -> bool,
    ) -> io::Result<()> {
        let (mut low, mut high) = (0, self.get_page_count());
        while low < high {
            let middle = low.midpoint(high);
            if self.get_first_key(middle) < first { low = middle + 1 } else { high = middle }
        }
        let page_indexes = low.saturating_sub(1)..self.get_page_count();
        for index in page_indexes.take_while(|&index| self.get_first_key(index) <= last) {
            let page =
                self.read_checked(self.summary.offsets[index]..self.summary.offsets[index + 1])?;
            let mut rest = page.as_slice();
            while let Some(record @ (key, _)) = read_record(&mut rest) {
                if key >= first && (key > last || !visit(record)) {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    fn get_page_count(&self) -> usize {
        self.summary.first_key_ends.len()
    }

    fn get_first_key(&self, page_index: usize) -> &[u8] {
        let ends = &self.summary.first_key_ends;
        let start = page_index.checked_sub(1).map_or(0, |index| ends[index]);
        &self.summary.first_keys[start as usize..ends[page_index] as usize]
    }

    /// A run can be rebuilt, so an unreadable block counts as corruption.
    fn read_bytes(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        match self
            .file
            .read_exact_at(&mut bytes, range.start)
            .map_err(describe_error("read", &self.path))
        {
            Err(error) if is_media_error(&error) => Err(create_corruption_error(&self.path, error)),
            result => result.map(|()| bytes),
        }
    }

    /// Makes the check of [`Self::read_checked`] with at most [`BUFFER_BYTES`] of memory.
    fn verify_in_chunks(&self, range: Range<u64>) -> io::Result<()> {
        let checksum_offset = range.end.saturating_sub(size_of::<u32>() as u64).max(range.start);
        let mut hasher = create_hasher(range.start);
        for start in (range.start..checksum_offset).step_by(BUFFER_BYTES) {
            hasher
                .update(&self.read_bytes(start..checksum_offset.min(start + BUFFER_BYTES as u64))?);
        }
        match self.read_bytes(checksum_offset..range.end)? == hasher.finalize().to_le_bytes() {
            true => Ok(()),
            false => Err(self.create_checksum_error(range.start)),
        }
    }

    fn create_checksum_error(&self, offset: u64) -> io::Error {
        create_corruption_error(&self.path, format_args!("invalid checksum at offset {offset}"))
    }

    fn read_checked(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = self.read_bytes(range.clone())?;
        bytes.truncate(self.strip_checksum(&bytes, range.start)?.len());
        Ok(bytes)
    }

    fn strip_checksum<'a>(&self, bytes: &'a [u8], offset: u64) -> io::Result<&'a [u8]> {
        match bytes.split_last_chunk() {
            Some((contents, &checksum)) if checksum == compute_checksum(contents, offset) => {
                Ok(contents)
            }
            _ => Err(self.create_checksum_error(offset)),
        }
    }
}

/// Reads all records of a run in order.
pub(super) struct RunCursor<'a> {
    run: &'a Run,
    next_page_index: usize,
    /// The records of several pages.
    buffer: Vec<u8>,
    /// Where the current record's key and value are in `buffer`.
    key: Range<usize>,
    value_end: usize,
}

impl<'a> RunCursor<'a> {
    /// Starts before the first record.
    pub fn new(run: &'a Run) -> Self {
        Self { run, next_page_index: 0, buffer: Vec::new(), key: 0..0, value_end: 0 }
    }

    pub fn get_record(&self) -> Record<'_> {
        (&self.buffer[self.key.clone()], &self.buffer[self.key.end..self.value_end])
    }

    /// Moves to the next record. Returns false at the end.
    pub fn advance(&mut self) -> io::Result<bool> {
        if self.value_end == self.buffer.len() {
            self.fill_buffer()?;
        }
        let mut rest = &self.buffer[self.value_end..];
        let Some((key, value)) = read_record(&mut rest) else { return Ok(false) };
        self.value_end = self.buffer.len() - rest.len();
        let key_end = self.value_end - value.len();
        self.key = key_end - key.len()..key_end;
        Ok(true)
    }

    fn fill_buffer(&mut self) -> io::Result<()> {
        let end_index =
            self.run.get_page_count().min(self.next_page_index + BUFFER_BYTES / PAGE_BYTES);
        let offsets = &self.run.summary.offsets[self.next_page_index..=end_index];
        let bytes = self.run.read_bytes(offsets[0]..offsets[offsets.len() - 1])?;
        self.buffer.clear();
        for &[start, end] in offsets.array_windows() {
            let page = &bytes[(start - offsets[0]) as usize..(end - offsets[0]) as usize];
            self.buffer.extend_from_slice(self.run.strip_checksum(page, start)?);
        }
        (self.next_page_index, self.value_end) = (end_index, 0);
        Ok(())
    }
}

/// Creates a run from records in increasing order.
pub(crate) struct RunWriter {
    run: Run,
    /// Complete pages that are not written yet, and then the current page from `page_start` on.
    buffer: Vec<u8>,
    page_start: usize,
    written_bytes: u64,
    synced_bytes: u64,
}

impl RunWriter {
    pub(super) fn create(
        path: PathBuf,
        coverage: Coverage,
        hashed_key_count: u64,
    ) -> io::Result<Self> {
        let file =
            OpenOptions::new().read(true).write(true).create_new(true).mode(0o600).open(&path);
        let file = file.map_err(describe_error("create", &path))?;
        let summary = Summary {
            format_version: FORMAT_VERSION,
            coverage,
            hashed_key_count,
            offsets: vec![0],
            ..Summary::default()
        };
        let run = Run { file, path, summary, filter: Filter::new(hashed_key_count) };
        Ok(Self { run, buffer: Vec::new(), page_start: 0, written_bytes: 0, synced_bytes: 0 })
    }

    pub fn add_record(&mut self, record @ (key, _): Record<'_>) -> io::Result<()> {
        if self.buffer.len() == self.page_start {
            let summary = &mut self.run.summary;
            summary.first_keys.extend_from_slice(key);
            summary.first_key_ends.push(summary.first_keys.len() as u64);
        }
        if let Some(hash) = find_key_hash(key) {
            self.run.filter.insert_hash(hash);
        }
        write_record(&mut self.buffer, record);
        if self.buffer.len() - self.page_start >= PAGE_BYTES { self.finish_page() } else { Ok(()) }
    }

    fn finish_page(&mut self) -> io::Result<()> {
        let offset = self.written_bytes + self.page_start as u64;
        let checksum = compute_checksum(&self.buffer[self.page_start..], offset);
        self.buffer.extend_from_slice(&checksum);
        self.page_start = self.buffer.len();
        self.run.summary.offsets.push(self.written_bytes + self.page_start as u64);
        if self.buffer.len() >= BUFFER_BYTES { self.write_buffer() } else { Ok(()) }
    }

    fn write_buffer(&mut self) -> io::Result<()> {
        let Run { file, path, .. } = &self.run;
        file.write_all_at(&self.buffer, self.written_bytes)
            .map_err(describe_error("write", path))?;
        self.written_bytes += self.buffer.len() as u64;
        self.buffer.clear();
        self.page_start = 0;
        if self.written_bytes - self.synced_bytes >= SYNC_BYTES { self.sync_file() } else { Ok(()) }
    }

    fn sync_file(&mut self) -> io::Result<()> {
        self.synced_bytes = self.written_bytes;
        self.run.file.sync_data().map_err(describe_error("sync", &self.run.path))
    }

    /// Returns the run once it is durable.
    pub(super) fn finish(mut self) -> io::Result<Run> {
        if self.buffer.len() > self.page_start {
            self.finish_page()?;
        }
        self.buffer.extend_from_slice(&self.run.filter.0);
        self.finish_page()?;
        self.write_buffer()?;
        self.sync_file()?;
        let (summary, offset) = (encode(&self.run.summary), self.written_bytes);
        self.buffer =
            [&summary[..], &compute_checksum(&summary, offset), &encode(&offset)].concat();
        self.write_buffer()?;
        self.sync_file()?;
        let directory = get_parent(&self.run.path);
        File::open(directory)
            .and_then(|file| file.sync_all())
            .map_err(describe_error("sync", directory))?;
        Ok(self.run)
    }
}
