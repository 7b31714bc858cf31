//! Writes frames to the two log files.

use std::io;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use kupari_replication::{StoredLog, Write};
use kupari_types::encoding::get_encoded_size;

use super::LogEnd;
use super::frame::{FrameHeader, GenerationId, get_frame_length};
use crate::storage::Identity;
use crate::storage::directory::LOG_FILES;
use crate::storage::file::{
    BLOCK_BYTES, DataFile, create_external_change_error, inspect_required_file, is_media_error,
    sync_directory,
};

/// A file grows to a multiple of this, so that most commits neither allocate nor change its length.
/// Filling the new part with zeros would double the bytes written, in the same commit on all nodes.
pub(super) const GROWTH_BYTES: u64 = 256 << 10;

/// A file that an unusually long generation grew beyond this is cut back when it is reused.
const MAX_RETAINED_FILE_BYTES: u64 = 16 << 20;

/// The size of each read that checks what was written.
const CHECK_BYTES: usize = 1 << 20;

/// The write position in the current generation. After any error it must not be used again.
pub(in crate::storage) struct LogFiles {
    directory: PathBuf,
    file: DataFile,
    file_index: usize,
    file_length: u64,
    generation: GenerationId,
    offset: u64,
    /// The bytes between the last block boundary and `offset`. The next frame writes them again,
    /// unchanged, because the kernel would read a block that is written in part.
    partial_block: Vec<u8>,
    /// The whole block before `partial_block`, if there is one.
    previous_block: Vec<u8>,
    /// Covers the bytes before `offset`.
    checksum: crc32fast::Hasher,
    /// The file's modification time when its contents were last known to match `checksum`.
    modified_at: SystemTime,
}

impl LogFiles {
    /// Durably writes `stored` as generation `number`, over the file `file_index`.
    pub fn create(
        directory: &Path,
        file_index: usize,
        number: u64,
        identity: Identity,
        stored: &StoredLog,
    ) -> io::Result<Self> {
        let mut files = Self::open(directory, file_index, number, identity)?;
        files.append_frame(&[
            Write::Replace { snapshot: stored.snapshot.clone(), entries: Vec::new() },
            Write::Append {
                first_index: stored.get_snapshot_index() + 1,
                entries: stored.entries.clone(),
                committed_index: stored.committed_index,
            },
        ])?;
        sync_directory(directory)?;
        Ok(files)
    }

    fn open(
        directory: &Path,
        file_index: usize,
        number: u64,
        identity: Identity,
    ) -> io::Result<Self> {
        let file = DataFile::open(&directory.join(LOG_FILES[file_index]))?;
        let previous_length = file.get_length()?;
        let file_length =
            previous_length.next_multiple_of(GROWTH_BYTES).min(MAX_RETAINED_FILE_BYTES);
        if file_length != previous_length {
            file.set_length(file_length)?;
        }
        let generation = GenerationId { number, salt: rand::random(), identity };
        Ok(Self {
            directory: directory.to_owned(),
            file,
            file_index,
            file_length,
            generation,
            offset: 0,
            partial_block: Vec::new(),
            previous_block: Vec::new(),
            checksum: crc32fast::Hasher::new(),
            modified_at: SystemTime::UNIX_EPOCH,
        })
    }

    /// Switches to the other file, which must exist. The next frame must start with a
    /// `Write::Replace`.
    pub fn start_generation(&mut self) -> io::Result<()> {
        let GenerationId { number, identity, .. } = self.generation;
        *self = Self::open(&self.directory, 1 - self.file_index, number + 1, identity)?;
        Ok(())
    }

    /// Makes `writes` durable as one frame, with one write and one sync.
    pub fn append_frame(&mut self, writes: &[Write]) -> io::Result<()> {
        self.check_contents()?;
        let payload_length = get_encoded_size(writes);
        let frame_end = self.offset + get_frame_length(payload_length) as u64;
        let write_start = self.offset - self.partial_block.len() as u64;
        let write_end = frame_end.next_multiple_of(BLOCK_BYTES as u64);
        if write_end > self.file_length {
            self.file_length = write_end.next_multiple_of(GROWTH_BYTES);
            self.file.allocate(self.file_length)?;
        }

        let bytes = &mut vec![0; (write_end - write_start) as usize][..];
        let (partial_block, frame) = bytes.split_at_mut(self.partial_block.len());
        partial_block.copy_from_slice(&self.partial_block);
        let (header, body) = frame.split_at_mut(FrameHeader::LENGTH);
        let payload = &mut body[..payload_length];
        borsh::to_writer(&mut *payload, writes)?;
        header.copy_from_slice(&FrameHeader::new(self.generation, payload).encode(self.offset));
        self.file.write_at(bytes, write_start)?;
        self.file.sync()?;
        // Some file systems set this time at the sync.
        self.modified_at = self.file.inspect_in_place(write_end)?.modified()?;
        self.check_tail(bytes, write_start)?;

        let blocks = &bytes[..(frame_end - write_start) as usize];
        self.checksum.update(&blocks[self.partial_block.len()..]);
        let (whole_blocks, partial_block) = blocks.as_chunks::<BLOCK_BYTES>();
        if let Some(block) = whole_blocks.last() {
            self.previous_block = block.to_vec();
        }
        self.partial_block = partial_block.to_vec();
        self.offset = frame_end;
        Ok(())
    }

    /// Reads back the `bytes` just written at `write_start`, and the block before them. The commit's
    /// modification time hides a concurrent overwrite, but any older copy of the file lacks its end.
    /// An overwrite replaces the cached pages too, so the read need not reach the device.
    fn check_tail(&self, bytes: &[u8], write_start: u64) -> io::Result<()> {
        let mut offset = write_start - self.previous_block.len() as u64;
        // The first read has both, so a small commit makes one.
        let mut previous_block = &self.previous_block[..];
        for chunk in bytes.chunks(CHECK_BYTES) {
            let contents = &mut vec![0; previous_block.len() + chunk.len()][..];
            match self.file.read_at(contents, offset) {
                // It is no evidence of an overwrite, and the sync has made the write durable.
                Err(error) if is_media_error(&error) => return Ok(()),
                result => result?,
            }
            if contents.split_at(previous_block.len()) != (previous_block, chunk) {
                return Err(create_external_change_error(self.file.get_path(), "overwritten"));
            }
            (offset, previous_block) = (offset + contents.len() as u64, &[]);
        }
        Ok(())
    }

    /// Returns the end of the durable frames.
    pub fn get_end(&self) -> LogEnd {
        self.generation.get_end_at(self.offset)
    }

    /// Fails if the next start would not find every frame, because another process has removed,
    /// replaced or overwritten the current file. [`Self::append_frame`] checks the same.
    pub fn check_in_place(&mut self) -> io::Result<()> {
        self.file.check_in_place(self.offset)?;
        self.check_contents()
    }

    /// Fails if another process has removed the file of the next generation.
    pub fn check_other_file(&self) -> io::Result<()> {
        inspect_required_file(&self.directory.join(LOG_FILES[1 - self.file_index])).map(drop)
    }

    /// Reads the generation again if the file's modification time has changed since the last write.
    /// That time alone proves nothing, because a backup tool may set it.
    fn check_contents(&mut self) -> io::Result<()> {
        let modified_at = self.file.read_metadata()?.modified()?;
        if modified_at == self.modified_at {
            return Ok(());
        }
        self.file.check_in_place(self.offset)?;
        let mut hasher = crc32fast::Hasher::new();
        for start in (0..self.offset).step_by(CHECK_BYTES) {
            let mut contents = vec![0; CHECK_BYTES.min((self.offset - start) as usize)];
            self.file.read_at(&mut contents, start)?;
            hasher.update(&contents);
        }
        if hasher.finalize() != self.checksum.clone().finalize() {
            return Err(create_external_change_error(self.file.get_path(), "overwritten"));
        }
        self.modified_at = modified_at;
        Ok(())
    }
}
