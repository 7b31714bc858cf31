//! The history's frames: a 4-byte length, the entry, and the checksum of the position after it.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, RwLock, RwLockReadGuard};

use kupari_protocol::history::{DamagedEntryError, HistoryEntry, HistoryPosition};
use kupari_types::encoding::decode;

use super::archive::{Catalog, Segment, create_archive_error};
use crate::storage::directory::CATALOG_FILE;
use crate::storage::file::{
    DataFile, create_corruption_error, get_parent, is_corruption, is_media_error,
};

pub(super) const LENGTH_BYTES: usize = size_of::<u32>();
const CHECKSUM_BYTES: usize = size_of::<u64>();

/// The log's thread writes appended frames once they add up to this.
const BUFFER_BYTES: usize = 32 << 10;
/// From this size on, an append writes them itself, which can block while the disk is slow.
const MAX_BUFFER_BYTES: usize = 1 << 20;

/// The size of each copy from the archive back to the file.
const COPY_BYTES: u64 = 1 << 20;

/// Several times the largest entry. It bounds the allocation that a corrupt length can cause.
const MAX_ENTRY_BYTES: usize = 64 << 20;

/// An end that no frame reaches.
pub(super) const UNKNOWN_END: HistoryPosition = HistoryPosition { offset: u64::MAX, checksum: 0 };

/// The history file, shared between the core, which appends, and the log's thread, which writes and syncs.
///
/// The bytes that the catalog covers are read from the archive, and are a hole in the file. A
/// segment is durable before the catalog names it, and the catalog before the hole is punched.
pub(in crate::storage) struct HistoryFile {
    file: DataFile,
    /// Never locked during a system call, so that an append does not wait for the disk.
    buffer: Mutex<WriteBuffer>,
    /// Locked, before `buffer`, by whoever changes the file's length or `buffer.offset`.
    write_lock: Mutex<()>,
    /// Locked during each read of `file`, so that the hole never overtakes a reader.
    catalog: RwLock<Catalog>,
    catalog_path: PathBuf,
    /// The start of the last frame that an `EntryScanner` failed to read.
    failed_read: Mutex<Option<HistoryPosition>>,
}

/// Frames that are not written yet, and the file offset of the first.
struct WriteBuffer {
    offset: u64,
    bytes: Vec<u8>,
    /// The values of `offset` at the last two syncs, each of which precedes a snapshot.
    sync_offsets: [u64; 2],
}

impl HistoryFile {
    /// Opens the file for appending at `end`. Whatever follows `end` was possibly never synced,
    /// so it is not read but overwritten.
    pub fn open(path: &Path, end: HistoryPosition) -> io::Result<Self> {
        let file = Self::new(DataFile::open(path)?, end)?;
        if file.is_increment() {
            let directory = get_parent(path).display();
            return Err(io::Error::other(format!(
                "{directory} is an incremental backup; install it with kupari restore"
            )));
        }
        Ok(file)
    }

    /// Opens the file for reading up to `end`, while another process may append and archive.
    pub fn open_read_only(path: &Path, end: HistoryPosition) -> io::Result<Self> {
        let file = Self::new(DataFile::open_read_only(path)?, end)?;
        file.check_end(end).map(|()| file)
    }

    fn new(file: DataFile, end: HistoryPosition) -> io::Result<Self> {
        let buffer = Mutex::new(WriteBuffer {
            offset: end.offset,
            bytes: Vec::new(),
            sync_offsets: [end.offset; 2],
        });
        let catalog_path = file.get_path().with_file_name(CATALOG_FILE);
        let catalog = Catalog::load(&catalog_path)?;
        let mut segments = catalog.0.iter().filter(|segment| segment.start_offset < end.offset);
        segments.try_for_each(Segment::check_existence)?;
        Ok(Self {
            file,
            buffer,
            write_lock: Mutex::default(),
            catalog: RwLock::new(catalog),
            catalog_path,
            failed_read: Mutex::default(),
        })
    }

    /// Fails unless a frame ends with the checksum of `end` at its offset.
    pub(super) fn check_end(&self, end: HistoryPosition) -> io::Result<()> {
        if !self.has_checksum_at(end)? {
            self.verify_segment_before(end.offset)?;
            let reason = format_args!("it does not contain the snapshot's {end:?}");
            return Err(create_corruption_error(self.get_path(), reason));
        }
        Ok(())
    }

    /// Verifies the frames before `offset` in the segment that holds the preceding byte, if any.
    pub(super) fn verify_segment_before(&self, offset: u64) -> io::Result<()> {
        let segment = self.lock_catalog().find_segment(offset.saturating_sub(1)).cloned();
        let Some(Segment { start_offset, .. }) = segment else { return Ok(()) };
        let start = self.read_position(start_offset)?;
        self.verify_frames(start, UNKNOWN_END, offset - start_offset).map(drop)
    }

    /// Returns whether this is the history of an incremental backup, all of which is in segments.
    fn is_increment(&self) -> bool {
        self.lock_catalog().0.iter().any(|segment| segment.is_in_backup)
    }

    fn lock_buffer(&self) -> MutexGuard<'_, WriteBuffer> {
        self.buffer.lock().expect("no code panics while it holds the buffer")
    }

    pub(super) fn lock_failed_read(&self) -> MutexGuard<'_, Option<HistoryPosition>> {
        self.failed_read.lock().expect("no code panics while it holds failed_read")
    }

    fn lock_catalog(&self) -> RwLockReadGuard<'_, Catalog> {
        self.catalog.read().expect("no code panics while it holds the catalog")
    }

    fn set_catalog(&self, catalog: Catalog) {
        *self.catalog.write().expect("no code panics while it holds the catalog") = catalog;
    }

    /// Calls `operation` with the file that holds the byte at `offset`, and the offsets of the
    /// history that the file stands for.
    fn read_with<T>(
        &self,
        offset: u64,
        operation: impl FnOnce(&DataFile, Range<u64>) -> io::Result<T>,
    ) -> io::Result<T> {
        let catalog = self.lock_catalog();
        let Some(segment) = catalog.find_segment(offset).cloned() else {
            return operation(&self.file, 0..u64::MAX);
        };
        drop(catalog);
        segment.read_with(|file| operation(file, segment.start_offset..segment.end_offset))
    }

    fn lock_writes(&self) -> MutexGuard<'_, ()> {
        self.write_lock.lock().expect("no code panics while it holds write_lock")
    }

    /// Writes the frames that are appended so far, and keeps other writers out until the result is dropped.
    fn flush_buffer(&self) -> io::Result<MutexGuard<'_, ()>> {
        let write_guard = self.lock_writes();
        let (offset, bytes) = {
            let buffer = self.lock_buffer();
            (buffer.offset, buffer.bytes.clone())
        };
        if !bytes.is_empty() {
            // The write would hide a truncation, by extending the file with zeros.
            self.file.check_in_place(offset)?;
            self.file.write_at(&bytes, offset)?;
            let mut buffer = self.lock_buffer();
            buffer.offset += bytes.len() as u64;
            buffer.bytes.drain(..bytes.len());
            buffer.bytes.shrink_to(2 * BUFFER_BYTES);
        }
        Ok(write_guard)
    }

    /// Writes the appended frames if they have at least `BUFFER_BYTES`.
    pub fn flush_if_due(&self) -> io::Result<()> {
        let is_due = self.lock_buffer().bytes.len() >= BUFFER_BYTES;
        if is_due { self.flush_buffer().map(drop) } else { Ok(()) }
    }

    /// Fails if another process has removed, replaced or truncated the file.
    pub fn check_in_place(&self) -> io::Result<()> {
        let _write_guard = self.lock_writes();
        let offset = self.lock_buffer().offset;
        self.file.check_in_place(offset)
    }

    /// Returns whether a written frame ends with the checksum of `position` at its offset.
    pub(super) fn has_checksum_at(&self, position: HistoryPosition) -> io::Result<bool> {
        if position.offset < HistoryPosition::FRAME_OVERHEAD {
            return Ok(position == HistoryPosition::default());
        }
        let length =
            if self.is_increment() { self.get_archived_bytes() } else { self.file.get_length()? };
        if position.offset > length {
            return Ok(false);
        }
        Ok(self.read_position(position.offset)? == position)
    }

    /// Returns the position at `offset`, if a written frame ends there.
    pub(super) fn read_position(&self, offset: u64) -> io::Result<HistoryPosition> {
        parse_position(|output, offset| self.read_written(output, offset), offset)
    }

    /// Appends the entry `encoded`, which ends at `next`.
    pub fn append(&self, encoded: &[u8], next: HistoryPosition) -> io::Result<()> {
        if encoded.len() > MAX_ENTRY_BYTES {
            let message =
                format!("history entry of {} bytes exceeds {MAX_ENTRY_BYTES}", encoded.len());
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let mut buffer = self.lock_buffer();
        write_frame(&mut buffer.bytes, encoded, next);
        let is_full = buffer.bytes.len() >= MAX_BUFFER_BYTES;
        drop(buffer);
        if is_full { self.flush_buffer().map(drop) } else { Ok(()) }
    }

    /// Reads and verifies the frame at `start` of a history that ends at `end`. Returns the encoded
    /// entry and the position after it.
    pub fn read(
        &self,
        start: HistoryPosition,
        end: HistoryPosition,
    ) -> io::Result<(Vec<u8>, HistoryPosition)> {
        let is_buffered = start.offset >= self.lock_buffer().offset;
        if is_buffered {
            drop(self.flush_buffer()?);
        }
        match self.read_with(start.offset, |file, range| read_frame(file, range.start, start, end))
        {
            Err(error) if is_corruption(&error) || is_media_error(&error) => Err(io::Error::new(
                error.kind(),
                DamagedEntryError { start, cause: error.to_string() },
            )),
            result => result,
        }
    }

    /// Writes the frame of the entry `encoded` again, over its damaged bytes at `start`.
    pub(super) fn rewrite_frame(&self, start: HistoryPosition, encoded: &[u8]) -> io::Result<()> {
        let mut frame = Vec::new();
        write_frame(&mut frame, encoded, start.advance(encoded));
        let segment = self.lock_catalog().find_segment(start.offset).cloned();
        match segment {
            Some(segment) => segment.rewrite_bytes(&frame, start.offset),
            None => self.file.write_at(&frame, start.offset),
        }
    }

    /// Makes rewritten frames durable. Unlike [`Self::sync`], it precedes no snapshot.
    pub(super) fn sync_repairs(&self) -> io::Result<()> {
        self.file.sync()
    }

    /// Returns an offset after which the two generations of the log can recreate the history.
    pub(super) fn get_replayable_offset(&self) -> u64 {
        self.lock_buffer().sync_offsets[0]
    }

    pub(super) fn get_path(&self) -> &Path {
        self.file.get_path()
    }

    /// Decodes the entry of the frame at `offset`.
    pub(super) fn decode_entry(&self, encoded: &[u8], offset: u64) -> io::Result<HistoryEntry> {
        decode(encoded).map_err(|error| {
            create_corruption_error(
                self.get_path(),
                format_args!("entry at offset {offset}: {error}"),
            )
        })
    }

    /// Returns the offset after the last appended frame.
    pub(super) fn get_appended_length(&self) -> u64 {
        let buffer = self.lock_buffer();
        buffer.offset + buffer.bytes.len() as u64
    }

    /// Reads appended bytes, whether or not they are written yet. Writes nothing.
    pub(super) fn read_appended(&self, output: &mut [u8], offset: u64) -> io::Result<()> {
        let buffer = self.lock_buffer();
        let written_length = buffer.offset.saturating_sub(offset).min(output.len() as u64);
        let (written, buffered) = output.split_at_mut(written_length as usize);
        let start = offset.saturating_sub(buffer.offset) as usize;
        let source = buffer.bytes.get(start..start + buffered.len());
        buffered.copy_from_slice(source.ok_or(io::ErrorKind::UnexpectedEof)?);
        drop(buffer);
        self.read_written(written, offset)
    }

    /// Reads bytes that may span several segments and the file.
    fn read_written(&self, mut output: &mut [u8], mut offset: u64) -> io::Result<()> {
        while !output.is_empty() {
            let length = self.read_with(offset, |file, range| {
                let length = (range.end - offset).min(output.len() as u64) as usize;
                file.read_at(&mut output[..length], offset - range.start).map(|()| length)
            })?;
            (output, offset) = (&mut output[length..], offset + length as u64);
        }
        Ok(())
    }

    /// Verifies the frames from `start` until `byte_count` bytes are covered or `end` is reached.
    /// Returns the position after them.
    pub(super) fn verify_frames(
        &self,
        start: HistoryPosition,
        end: HistoryPosition,
        byte_count: u64,
    ) -> io::Result<HistoryPosition> {
        let mut position = start;
        while position.offset < end.offset && position.offset - start.offset < byte_count {
            position = self.read(position, end)?.1;
        }
        Ok(position)
    }

    /// Removes everything after `end`. No frame or segment may be added meanwhile.
    pub fn truncate(&self, end: HistoryPosition) -> io::Result<()> {
        let _write_guard = self.flush_buffer()?;
        self.truncate_catalog(end.offset)?;
        let mut buffer = self.lock_buffer();
        buffer.offset = end.offset;
        buffer.sync_offsets = buffer.sync_offsets.map(|offset| offset.min(end.offset));
        drop(buffer);
        self.file.set_length(end.offset)
    }

    /// Stops using the segments that reach beyond `end_offset`. Their files stay in the archive.
    fn truncate_catalog(&self, end_offset: u64) -> io::Result<()> {
        // The file is ahead of `self.catalog` if `add_segment` failed after its rename.
        let mut catalog = Catalog::load(&self.catalog_path)?;
        let Some(segment) = catalog.find_segment(end_offset).cloned() else { return Ok(()) };
        for offset in (segment.start_offset..end_offset).step_by(COPY_BYTES as usize) {
            let mut bytes = vec![0; COPY_BYTES.min(end_offset - offset) as usize];
            let result =
                segment.read_with(|file| file.read_at(&mut bytes, offset - segment.start_offset));
            result.map_err(create_archive_error)?;
            self.file.write_at(&bytes, offset)?;
        }
        self.file.sync()?;
        catalog.0.retain(|segment| segment.end_offset <= end_offset);
        catalog.store(&self.catalog_path)?;
        self.set_catalog(catalog);
        Ok(())
    }

    /// Returns the number of bytes that are read from the archive.
    pub(super) fn get_archived_bytes(&self) -> u64 {
        self.lock_catalog().get_end_offset()
    }

    /// Adds the durable `segment`, which starts where the archive ends, to the catalog.
    pub(super) fn add_segment(&self, segment: Segment) -> io::Result<()> {
        let mut catalog = self.lock_catalog().clone();
        catalog.0.push(segment);
        catalog.store(&self.catalog_path)?;
        self.set_catalog(catalog);
        Ok(())
    }

    /// Frees the disk space of the bytes that are archived.
    pub(super) fn release_archived_bytes(&self) -> io::Result<()> {
        let Some(segment) = self.lock_catalog().0.last().cloned() else { return Ok(()) };
        // Each earlier segment was released before the next one was written.
        let read_local = |output: &mut [u8], offset| self.file.read_at(output, offset);
        if parse_position(read_local, segment.end_offset)?.checksum != 0 {
            match self.verify_segment_before(segment.end_offset) {
                Err(error) if is_corruption(&error) => self.rewrite_segment(&segment)?,
                result => result?,
            }
        }
        self.file.punch_hole(segment.end_offset)
    }

    /// Copies the unreleased frames of `segment` to its file again, and verifies each.
    fn rewrite_segment(&self, segment: &Segment) -> io::Result<()> {
        tracing::warn!(path = %segment.path.display(), "rewriting a corrupt segment");
        let (mut position, mut frames) = (self.read_position(segment.start_offset)?, Vec::new());
        while position.offset < segment.end_offset {
            let (encoded, next) = read_frame(&self.file, 0, position, UNKNOWN_END)?;
            write_frame(&mut frames, &encoded, next);
            position = next;
            if frames.len() as u64 >= COPY_BYTES || next.offset >= segment.end_offset {
                segment.rewrite_bytes(&frames, next.offset - frames.len() as u64)?;
                frames.clear();
            }
        }
        Ok(())
    }

    /// Follows another process's archiving. Returns whether the catalog has changed.
    pub fn reload_catalog(&self) -> io::Result<bool> {
        let catalog = Catalog::load(&self.catalog_path)?;
        let has_changed = catalog != *self.lock_catalog();
        self.set_catalog(catalog);
        Ok(has_changed)
    }

    /// Makes every appended frame durable. Appends continue during the sync.
    pub fn sync(&self) -> io::Result<()> {
        let write_guard = self.flush_buffer()?;
        let mut buffer = self.lock_buffer();
        buffer.sync_offsets = [buffer.sync_offsets[1], buffer.offset];
        drop((buffer, write_guard));
        self.file.sync()
    }
}

pub(super) fn write_frame(output: &mut Vec<u8>, encoded: &[u8], next: HistoryPosition) {
    output.extend_from_slice(&(encoded.len() as u32).to_le_bytes());
    output.extend_from_slice(encoded);
    output.extend_from_slice(&next.checksum.to_le_bytes());
}

/// Returns the position at `offset`, if a frame ends there in the bytes that `read_at` provides.
pub(super) fn parse_position(
    read_at: impl FnOnce(&mut [u8], u64) -> io::Result<()>,
    offset: u64,
) -> io::Result<HistoryPosition> {
    let Some(checksum_offset) = offset.checked_sub(CHECKSUM_BYTES as u64) else {
        return Ok(HistoryPosition::default());
    };
    let mut checksum = [0; CHECKSUM_BYTES];
    read_at(&mut checksum, checksum_offset)?;
    Ok(HistoryPosition { offset, checksum: u64::from_le_bytes(checksum) })
}

/// Like [`HistoryFile::read`], in a `file` that starts at `base_offset` of the history.
fn read_frame(
    file: &DataFile,
    base_offset: u64,
    start: HistoryPosition,
    end: HistoryPosition,
) -> io::Result<(Vec<u8>, HistoryPosition)> {
    parse_frame(
        |output, offset| file.read_at(output, offset - base_offset),
        file.get_path(),
        start,
        Some(end),
    )
}

/// Like [`read_frame`], for the bytes of the file at `path` as `read_at` provides them.
pub(super) fn parse_frame(
    mut read_at: impl FnMut(&mut [u8], u64) -> io::Result<()>,
    path: &Path,
    start: HistoryPosition,
    end: Option<HistoryPosition>,
) -> io::Result<(Vec<u8>, HistoryPosition)> {
    let end = end.unwrap_or(UNKNOWN_END);
    let create_error = |field| {
        let reason = format_args!("invalid {field} in the frame at offset {}", start.offset);
        create_corruption_error(path, reason)
    };
    let mut length = [0; LENGTH_BYTES];
    read_at(&mut length, start.offset)?;
    let length = u32::from_le_bytes(length) as usize;
    if length > MAX_ENTRY_BYTES
        || start.offset + HistoryPosition::FRAME_OVERHEAD + length as u64 > end.offset
    {
        return Err(create_error("length"));
    }
    let mut bytes = vec![0; length + CHECKSUM_BYTES];
    read_at(&mut bytes, start.offset + LENGTH_BYTES as u64)?;
    let next = start.advance(&bytes[..length]);
    if bytes[length..] != next.checksum.to_le_bytes() || (next.offset == end.offset && next != end)
    {
        return Err(create_error("checksum"));
    }
    bytes.truncate(length);
    Ok((bytes, next))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn append_neither_writes_nor_waits_for_a_write_until_the_buffer_is_full() {
        let temporary = tempfile::NamedTempFile::new().unwrap();
        let (mut end, entry) = (HistoryPosition::default(), vec![7; BUFFER_BYTES]);
        let file = HistoryFile::open(temporary.path(), end).unwrap();
        let mut append_entry = || {
            end = end.advance(&entry);
            file.append(&entry, end).unwrap();
            end
        };
        let write_guard = file.lock_writes();
        let second_end = [append_entry(), append_entry()][1];
        drop(write_guard);
        assert_eq!(file.file.get_length().unwrap(), 0);
        file.flush_if_due().unwrap();
        assert!(file.has_checksum_at(second_end).unwrap());

        let last_end = (0..MAX_BUFFER_BYTES / BUFFER_BYTES).fold(second_end, |_, _| append_entry());
        assert!(file.has_checksum_at(last_end).unwrap());
    }

    #[test]
    fn fuzz_history_frame() {
        let (start, entry, mut original) = (HistoryPosition::default(), [7; 40], Vec::new());
        write_frame(&mut original, &entry, start.advance(&entry));
        for bytes in kupari_types::testing::iter_mutations(&original) {
            let read_at = |output: &mut [u8], offset: u64| {
                io::Read::read_exact(&mut bytes.get(offset as usize..).unwrap_or_default(), output)
            };
            let result = parse_frame(read_at, Path::new("history"), start, None);
            assert_eq!(result.is_ok(), bytes.starts_with(&original), "{bytes:?}");
        }
    }
}
