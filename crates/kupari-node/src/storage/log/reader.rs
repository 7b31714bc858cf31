//! Reads both log files without changing them.

use std::cmp::Reverse;
use std::io;
use std::path::Path;

use kupari_replication::{StoredLog, Write};
use kupari_types::encoding::decode;

use super::files::GROWTH_BYTES;
use super::frame::{FrameHeader, GenerationId, SECTOR_BYTES, get_frame_length};
use crate::storage::directory::LOG_FILES;
use crate::storage::file::{
    AlignedBuffer, BLOCK_BYTES, DataFile, create_corruption_error, is_corruption,
};
use crate::storage::{Identity, StorageError};

/// The valid prefix of one log file.
pub(in crate::storage) struct Generation {
    /// The index into `LOG_FILES`.
    pub file_index: usize,
    pub number: u64,
    pub identity: Identity,
    /// The result of the valid frames, or `None` if the first frame is incomplete.
    pub stored: Option<StoredLog>,
    /// Set if the prefix ends at a frame that was once durable.
    pub corruption: Option<io::Error>,
    /// Set if the last frame or the file is cut short or corrupt. A crash can do that to a write that
    /// was never reported durable, so a node ignores it.
    pub incomplete_end: Option<io::Error>,
}

/// The contents of both log files.
#[derive(Default)]
pub(in crate::storage) struct LogScan {
    /// Newest first.
    pub generations: Vec<Generation>,
    /// One error for each file that has contents but no valid header.
    pub invalid_files: Vec<io::Error>,
}

impl LogScan {
    /// Reads the log files of `directory`. Missing and empty files yield nothing.
    pub fn read(directory: &Path) -> io::Result<Self> {
        let mut scan = Self::default();
        for (file_index, name) in LOG_FILES.iter().enumerate() {
            match read_generation(&directory.join(name), file_index) {
                Ok(generation) => scan.generations.extend(generation),
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) if is_corruption(&error) => scan.invalid_files.push(error),
                Err(error) => return Err(error),
            }
        }
        scan.generations.sort_by_key(|generation| Reverse(generation.number));
        Ok(scan)
    }

    /// Like [`Self::read`], while a node may be writing. The newest generation of the result
    /// includes every write that was complete before the call.
    pub fn read_concurrently(directory: &Path) -> io::Result<Self> {
        const MAX_ATTEMPTS: usize = 100;
        let read_ids = || LOG_FILES.map(|name| read_generation_id(&directory.join(name)));
        let mut previous_corruption = None;
        for _ in 0..MAX_ATTEMPTS {
            let ids = read_ids();
            let scan = Self::read(directory)?;
            // Within a generation the writer only appends, and a new generation changes an id. A
            // read that appends overtake looks like corruption, but not twice at the same offset.
            let corruption = scan.find_corruption().map(ToString::to_string);
            if ids == read_ids() && (corruption.is_none() || corruption == previous_corruption) {
                return Ok(scan);
            }
            previous_corruption = corruption;
        }
        Err(io::Error::other(format!(
            "the log in {} was replaced during each of {MAX_ATTEMPTS} reads",
            directory.display()
        )))
    }

    /// Returns why the newest state of the log cannot be read, if it cannot.
    pub fn find_corruption(&self) -> Option<&io::Error> {
        self.invalid_files.first().or_else(|| self.generations.first()?.corruption.as_ref())
    }

    /// Describes everything that is wrong with either file, even if the newest state is readable.
    pub fn list_damage(&self, directory: &Path) -> Vec<String> {
        let generations = self.generations.iter();
        let errors =
            generations.clone().flat_map(|log| log.corruption.iter().chain(&log.incomplete_end));
        let missing_files = (0..LOG_FILES.len())
            .filter(|&index| generations.clone().all(|log| log.file_index != index))
            .map(|index| {
                format!("{} is missing or blank", directory.join(LOG_FILES[index]).display())
            });
        self.invalid_files
            .iter()
            .chain(errors)
            .map(ToString::to_string)
            .chain(missing_files)
            .collect()
    }

    /// Refuses the files of `directory` if one is of another network or member than `identity`.
    pub fn check_owner(&self, identity: Identity, directory: &Path) -> Result<(), StorageError> {
        self.generations.iter().try_for_each(|log| identity.check_owner(&log.identity, directory))
    }

    /// Returns the newest log that can be read, and the node that wrote it.
    pub fn into_newest_log(self) -> Option<(Identity, StoredLog)> {
        self.generations
            .into_iter()
            .find_map(|generation| Some((generation.identity, generation.stored?)))
    }
}

fn read_generation_id(path: &Path) -> Option<GenerationId> {
    let mut buffer = AlignedBuffer::default();
    let block = buffer.allocate_zeroed(BLOCK_BYTES);
    DataFile::open_read_only(path).ok()?.with_direct_io().read_at(block, 0).ok()?;
    Some(FrameHeader::decode(block, 0)?.generation)
}

fn read_generation(path: &Path, file_index: usize) -> io::Result<Option<Generation>> {
    // Cached pages can differ from the disk after a failed or concurrent direct write.
    let file = DataFile::open_read_only(path)?.with_direct_io();
    let mut buffer = AlignedBuffer::default();
    let contents = buffer.allocate_zeroed(file.get_length()? as usize / BLOCK_BYTES * BLOCK_BYTES);
    file.read_at(contents, 0)?;
    let Some(FrameHeader { generation: id, .. }) = FrameHeader::decode(contents, 0) else {
        let is_blank = contents.iter().all(|&byte| byte == 0);
        return if is_blank { Ok(None) } else { Err(create_corruption_error(path, "no header")) };
    };

    let find_header =
        |offset| FrameHeader::decode(contents, offset).filter(|header| header.generation == id);
    let mut stored = None;
    let mut offset = 0;
    while let Some(payload) =
        find_header(offset).and_then(|header| header.get_payload(contents, offset))
    {
        let Ok(writes) = decode::<Vec<Write>>(payload) else { break };
        let log: &mut StoredLog = stored.get_or_insert_default();
        writes.into_iter().for_each(|write| log.apply(write));
        offset += get_frame_length(payload.len());
    }

    let mut later_offsets = (offset + SECTOR_BYTES..contents.len()).step_by(SECTOR_BYTES);
    let corruption = later_offsets
        .any(|later| find_header(later).is_some())
        .then(|| create_corruption_error(path, format_args!("invalid frame at offset {offset}")));
    let is_truncated = !file.get_length()?.is_multiple_of(GROWTH_BYTES);
    let incomplete_end = (is_truncated || FrameHeader::was_written_at(contents, offset, id))
        .then(|| create_corruption_error(path, format_args!("incomplete from offset {offset}")));
    Ok(Some(Generation {
        file_index,
        number: id.number,
        identity: id.identity,
        stored,
        corruption,
        incomplete_end,
    }))
}
