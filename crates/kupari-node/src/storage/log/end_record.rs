//! Records, outside the log, how far the log is durable and which file holds that record.
//!
//! The log alone cannot show that its end is missing: a zeroed or corrupt last frame looks like a
//! write that a power loss tore. The record is written after each sync and before the
//! acknowledgement, so it is never ahead of an intact log, and a log that ends before it has lost
//! durable writes. It is synced only once per generation, and on demand. A power loss can leave it behind
//! the log, but never in an earlier generation than an acknowledged write.
//!
//! A copy of the directory has a matching record and log, and may still be old. So the record also
//! holds properties of its own file that no file-level copy preserves.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::encoding::encode;

use super::frame::SECTOR_BYTES;
use crate::storage::directory::END_RECORD_FILE;
use crate::storage::file::{DataFile, is_corruption, sync_directory};

/// Blocks that are allocated beyond the end of the file. A copy over the existing file keeps its
/// inode, but truncates it first, which frees them.
const RESERVED_BYTES: u64 = 128 << 10;
/// The unit of `st_blocks`.
const STAT_BLOCK_BYTES: u64 = 512;

/// The offset after a frame of one generation. The default is before every generation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(in crate::storage) struct LogEnd {
    pub generation_number: u64,
    pub salt: u64,
    pub offset: u64,
}

impl LogEnd {
    /// Returns whether a log that ends here has every write of one that ended at `other`.
    pub fn includes(self, other: Self) -> bool {
        self.generation_number > other.generation_number
            || (self.salt == other.salt && self.offset >= other.offset)
    }
}

/// Omits the device number and the change time, which a reboot or a `chown` changes.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct FileIdentity {
    inode: u64,
    birth_time_ns: Option<u128>,
    has_reserved_blocks: bool,
}

impl FileIdentity {
    fn read(file: &DataFile) -> io::Result<Self> {
        let metadata = file.read_metadata()?;
        let age = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        Ok(Self {
            inode: metadata.ino(),
            birth_time_ns: age.map(|age| age.as_nanos()),
            has_reserved_blocks: metadata.blocks() * STAT_BLOCK_BYTES > RESERVED_BYTES / 2,
        })
    }

    /// Ignores the properties that the file system does not provide.
    fn is_copy_of(self, original: Self) -> bool {
        let birth_times = self.birth_time_ns.zip(original.birth_time_ns);
        self.inode != original.inode
            || birth_times.is_some_and(|(actual, expected)| actual != expected)
            || (original.has_reserved_blocks && !self.has_reserved_blocks)
    }
}

/// The record as it was read.
#[derive(Clone, Copy)]
pub(in crate::storage) struct EndRecord {
    pub end: LogEnd,
    /// Whether the record was written to another file than the one that holds it now.
    pub is_copy: bool,
}

impl EndRecord {
    /// Returns the record of `directory`, unless it is missing or corrupt.
    pub fn read(directory: &Path) -> io::Result<Option<Self>> {
        let mut sector = [0; SECTOR_BYTES];
        let result = DataFile::open_read_only(&directory.join(END_RECORD_FILE))
            .and_then(|file| file.read_at(&mut sector, 0).and_then(|()| FileIdentity::read(&file)));
        let identity = match result {
            Err(error) if is_corruption(&error) => return Ok(None),
            result => result?,
        };
        let fields = <(LogEnd, FileIdentity)>::deserialize(&mut &sector[..]).ok();
        let fields = fields.filter(|&(end, original)| encode_record(end, original) == sector);
        Ok(fields.map(|(end, original)| Self { end, is_copy: identity.is_copy_of(original) }))
    }
}

/// The open file of the record.
pub(in crate::storage) struct EndRecordFile {
    file: DataFile,
    identity: FileIdentity,
    /// The generation in the last record that was synced.
    synced_generation_number: Option<u64>,
}

impl EndRecordFile {
    /// Durably records `end` in `directory`, which no longer counts as a copy afterwards.
    pub fn create(directory: &Path, end: LogEnd) -> io::Result<Self> {
        let file = DataFile::open(&directory.join(END_RECORD_FILE))?;
        // For `is_node_running`.
        file.lock_shared()?;
        if !FileIdentity::read(&file)?.has_reserved_blocks {
            // The reservation must be durable before a record that mentions it.
            file.reserve_blocks(RESERVED_BYTES)?;
        }
        let identity = FileIdentity::read(&file)?;
        let mut record = Self { file, identity, synced_generation_number: None };
        record.write_end(end)?;
        sync_directory(directory)?;
        Ok(record)
    }

    /// Records that the log is durable up to `end`.
    pub fn write_end(&mut self, end: LogEnd) -> io::Result<()> {
        self.file.write_at(&encode_record(end, self.identity), 0)?;
        if self.synced_generation_number != Some(end.generation_number) {
            self.file.sync()?;
            self.synced_generation_number = Some(end.generation_number);
        }
        Ok(())
    }

    /// Fails if another process has removed, replaced or truncated the file.
    pub fn check_in_place(&self) -> io::Result<()> {
        self.file.check_in_place(SECTOR_BYTES as u64)
    }
}

/// Makes the latest record durable, from another thread than the one that writes it.
pub(crate) struct EndRecordSyncer(DataFile);

impl EndRecordSyncer {
    pub fn open(directory: &Path) -> io::Result<Self> {
        DataFile::open(&directory.join(END_RECORD_FILE)).map(Self)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}

/// Returns one sector, which a power loss does not tear.
fn encode_record(end: LogEnd, identity: FileIdentity) -> Vec<u8> {
    let mut sector = encode(&(end, identity));
    sector.extend(crc32fast::hash(&sector).to_le_bytes());
    sector.resize(SECTOR_BYTES, 0);
    sector
}
