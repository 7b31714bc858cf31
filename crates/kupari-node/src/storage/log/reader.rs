//! Reads both log files without changing them.

use std::cmp::Reverse;
use std::io;
use std::path::Path;

use kupari_replication::{StoredLog, Write};
use kupari_types::encoding::decode;

use super::end_record::{EndRecord, LogEnd};
use super::files::get_growth_bytes;
use super::frame::{FrameHeader, GenerationId, SECTOR_BYTES};
use crate::storage::directory::{END_RECORD_FILE, LOG_FILES};
use crate::storage::file::{
    AlignedBuffer, BLOCK_BYTES, DataFile, create_corruption_error, is_corruption, is_media_error,
};
use crate::storage::{Identity, StorageError};

/// From this format version on, the end record exists before the first frame.
const END_RECORD_VERSION: u32 = 4;

/// The valid prefix of one log file.
pub(in crate::storage) struct Generation {
    /// The index into `LOG_FILES`.
    pub file_index: usize,
    /// The end of the valid frames.
    pub end: LogEnd,
    format_version: u32,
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
    pub end_record: Option<EndRecord>,
    /// Set if the end record is damaged, or shows that the log has lost durable frames.
    pub end_error: Option<io::Error>,
}

impl LogScan {
    /// Reads the log files of `directory`. Missing and empty files yield nothing.
    pub fn read(directory: &Path) -> io::Result<Self> {
        // The record is read first, so that a concurrent commit cannot put it ahead of the log.
        let mut scan = Self { end_record: EndRecord::read(directory)?, ..Self::default() };
        let mut media_errors = Vec::new();
        for (file_index, name) in LOG_FILES.iter().enumerate() {
            match read_generation(&directory.join(name), file_index) {
                Ok(generation) => scan.generations.extend(generation),
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) if is_corruption(&error) => scan.invalid_files.push(error),
                Err(error) if is_media_error(&error) => media_errors.push(error),
                Err(error) => return Err(error),
            }
        }
        scan.generations.sort_by_key(|generation| Reverse(generation.end.generation_number));
        for error in media_errors {
            if scan.generations.is_empty() || !scan.has_current_generation() {
                return Err(error);
            }
            scan.invalid_files.push(error);
        }
        scan.end_error = scan.find_end_error(directory);
        Ok(scan)
    }

    fn find_end_error(&self, directory: &Path) -> Option<io::Error> {
        let mut generations = self.generations.iter();
        let record_path = directory.join(END_RECORD_FILE);
        let Some(EndRecord { end, is_copy }) = self.end_record else {
            let is_required = generations.any(|log| log.format_version >= END_RECORD_VERSION);
            let reason = "it is missing or has an invalid checksum";
            return is_required.then(|| create_corruption_error(&record_path, reason));
        };
        let recorded = generations.find(|log| log.end.salt == end.salt);
        // A copy of a running node may have read the log before the record.
        let may_be_earlier = is_copy && recorded.is_none_or(|log| log.incomplete_end.is_none());
        if self.get_end().includes(end) || may_be_earlier {
            return None;
        }
        let other_index = self.generations.first().map_or(0, |log| 1 - log.file_index);
        let path = directory.join(LOG_FILES[recorded.map_or(other_index, |log| log.file_index)]);
        let LogEnd { generation_number, offset, .. } = end;
        let reason = format_args!(
            "it lacks frames of generation {generation_number}, which was durable up to offset {offset}"
        );
        Some(create_corruption_error(&path, reason))
    }

    /// Returns the end of the newest log that can be read.
    fn get_end(&self) -> LogEnd {
        let newest = self.generations.iter().find(|log| log.stored.is_some());
        newest.map(|log| log.end).unwrap_or_default()
    }

    /// Returns whether the files are a copy, whose original may have later writes.
    pub fn is_copy(&self) -> bool {
        self.end_record.is_some_and(|record| record.is_copy)
    }

    /// Returns whether the end record shows that the other file has no newer acknowledged write than
    /// the newest log that can be read.
    pub fn has_current_generation(&self) -> bool {
        self.end_record.is_some_and(|record| self.get_end().includes(record.end))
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
        let frame_error = self.generations.first().and_then(|log| log.corruption.as_ref());
        self.invalid_files.first().or(frame_error).or(self.end_error.as_ref())
    }

    /// Describes everything that is wrong with either file, even if the newest state is readable.
    pub fn list_damage(&self, directory: &Path) -> Vec<String> {
        let generations = self.generations.iter();
        let errors = generations.flat_map(|log| log.corruption.iter().chain(&log.incomplete_end));
        self.invalid_files
            .iter()
            .chain(errors)
            .map(ToString::to_string)
            .chain(self.list_missing_files(directory))
            .chain(self.end_error.iter().map(ToString::to_string))
            .collect()
    }

    /// Describes each file without a generation.
    fn list_missing_files(&self, directory: &Path) -> impl Iterator<Item = String> {
        (0..LOG_FILES.len())
            .filter(|&index| self.generations.iter().all(|log| log.file_index != index))
            .map(|index| {
                format!("{} is missing or blank", directory.join(LOG_FILES[index]).display())
            })
    }

    /// Fails if damage may hide the newest state of the log. It accepts what a power loss or a copy of
    /// a running node leaves.
    pub fn check_newest_state(&self, directory: &Path) -> Result<(), StorageError> {
        match self.find_corruption().map(ToString::to_string) {
            None if self.generations.is_empty() => {
                Err(StorageError::NoLog { path: directory.into() })
            }
            cause => (cause.or_else(|| self.list_missing_files(directory).next()))
                .map_or(Ok(()), |cause| Err(StorageError::Damaged { cause })),
        }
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
    let (mut buffer, file_length) = (AlignedBuffer::default(), file.get_length()?);
    let contents = buffer.allocate_zeroed(file_length as usize / BLOCK_BYTES * BLOCK_BYTES);
    file.read_at(contents, 0)?;
    let Some((header, format_version)) = FrameHeader::decode_with_version(contents, 0) else {
        let is_blank = contents.iter().all(|&byte| byte == 0);
        return if is_blank { Ok(None) } else { Err(create_corruption_error(path, "no header")) };
    };

    let id = header.generation;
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
        offset += id.get_frame_length(payload.len());
    }

    let mut later_offsets = (offset + SECTOR_BYTES..contents.len()).step_by(SECTOR_BYTES);
    // The length changes atomically, so no crash leaves any other length.
    let is_truncated = !file_length.is_multiple_of(get_growth_bytes(id.identity));
    let has_partial_frame = FrameHeader::was_written_at(contents, offset, id);
    let was_durable = later_offsets.any(|later| find_header(later).is_some())
        || (is_truncated && (has_partial_frame || offset >= contents.len()));
    let corruption = was_durable
        .then(|| create_corruption_error(path, format_args!("invalid frame at offset {offset}")));
    let incomplete_end = (is_truncated || has_partial_frame)
        .then(|| create_corruption_error(path, format_args!("incomplete from offset {offset}")));
    Ok(Some(Generation {
        file_index,
        end: id.get_end_at(offset as u64),
        format_version,
        identity: id.identity,
        stored,
        corruption,
        incomplete_end,
    }))
}
