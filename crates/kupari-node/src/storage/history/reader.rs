//! Reading the history from other threads, while the core appends to it.

use std::io;
use std::sync::Arc;

use kupari_protocol::history::{HistoryEntry, HistoryPosition};

use super::archive_limit::ArchiveLimit;
use super::file::{HistoryFile, parse_frame, parse_position};
use crate::storage::file::{is_corruption, is_media_error};

/// Read-only access to the history. It never writes, so it may outlive the storage. Every entry
/// is verified against the chained checksums, so a concurrent truncation causes only an error.
#[derive(Clone)]
pub struct HistoryReader(pub(super) Arc<HistoryFile>, pub(super) Option<Arc<ArchiveLimit>>);

/// Reads entries through a buffer.
pub struct EntryScanner<'a> {
    reader: &'a HistoryReader,
    read_ahead_bytes: u64,
    buffer: Vec<u8>,
    buffer_offset: u64,
}

impl HistoryReader {
    /// Returns a reader that, together with its clones, has at most `max_read_count` reads in the archive.
    pub fn limit_archive_reads(self, max_read_count: usize) -> Self {
        Self(self.0, Some(ArchiveLimit::new(max_read_count).into()))
    }

    fn read_at(&self, output: &mut [u8], offset: u64) -> io::Result<()> {
        match self.1.as_ref().filter(|_| offset < self.0.get_archived_bytes()) {
            Some(limit) => limit.run_read(|| self.0.read_appended(output, offset)),
            None => self.0.read_appended(output, offset),
        }
    }

    /// Returns the offset after the last appended entry.
    pub fn get_length(&self) -> u64 {
        self.0.get_appended_length()
    }

    /// Returns whether the bytes before `position` end with its checksum. For a position that was
    /// a boundary of any history, this one then has the same entries before it.
    pub fn has_checksum_at(&self, position: HistoryPosition) -> io::Result<bool> {
        Ok(position.offset <= self.get_length()
            && self.create_scanner(0).read_position(position.offset)? == position)
    }

    /// Creates a scanner that reads at least `read_ahead_bytes` at a time.
    pub fn create_scanner(&self, read_ahead_bytes: u64) -> EntryScanner<'_> {
        EntryScanner { reader: self, read_ahead_bytes, buffer: Vec::new(), buffer_offset: 0 }
    }
}

impl EntryScanner<'_> {
    /// Returns the entry that starts at the boundary `offset`, and the position after it.
    pub fn read_entry(&mut self, offset: u64) -> io::Result<(HistoryEntry, HistoryPosition)> {
        let (encoded, next) = self.read_encoded(offset)?;
        Ok((self.reader.0.decode_entry(&encoded, offset)?, next))
    }

    pub(super) fn read_encoded(&mut self, offset: u64) -> io::Result<(Vec<u8>, HistoryPosition)> {
        let (start, file) = (self.read_position(offset)?, &self.reader.0);
        let read_at = |output: &mut [u8], offset| self.read_at(output, offset);
        parse_frame(read_at, file.get_path(), start, None).inspect_err(|error| {
            // The core repeats the read, so it must not be one of an unreachable archive.
            if is_corruption(error) || is_media_error(error) {
                *file.lock_failed_read() = Some(start);
            }
        })
    }

    /// Returns the boundary at `offset`, with the checksum that precedes it.
    pub fn read_position(&mut self, offset: u64) -> io::Result<HistoryPosition> {
        parse_position(|output, offset| self.read_at(output, offset), offset)
    }

    fn read_at(&mut self, output: &mut [u8], offset: u64) -> io::Result<()> {
        let buffer_end = self.buffer_offset + self.buffer.len() as u64;
        if offset < self.buffer_offset || offset + output.len() as u64 > buffer_end {
            let length = self.read_ahead_bytes.min(self.reader.get_length().saturating_sub(offset));
            if output.len() as u64 >= length {
                return self.reader.read_at(output, offset);
            }
            // Taken, so that a failed read leaves the buffer empty.
            let mut buffer = std::mem::take(&mut self.buffer);
            buffer.resize(length as usize, 0);
            self.reader.read_at(&mut buffer, offset)?;
            (self.buffer, self.buffer_offset) = (buffer, offset);
        }
        let start = (offset - self.buffer_offset) as usize;
        output.copy_from_slice(&self.buffer[start..start + output.len()]);
        Ok(())
    }
}
