//! The beginning of the history, kept outside the data directory in immutable segment files.
//!
//! A segment holds exactly the bytes that the history file had at its offsets, so positions, the
//! index and the checksums do not change when it is archived.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::storage::file::{DataFile, describe_error, get_parent, is_corruption, replace_file};

/// Whole frames of the history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Segment {
    pub path: PathBuf,
    pub start_offset: u64,
    pub end_offset: u64,
    /// Whether the file belongs to a backup. The stored `path` is then relative to the catalog's directory.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_in_backup: bool,
}

/// The segments, which are contiguous from offset 0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Catalog(pub Vec<Segment>);

impl Segment {
    pub fn in_backup(path: PathBuf, offsets: std::ops::Range<u64>) -> Self {
        Self { path, start_offset: offsets.start, end_offset: offsets.end, is_in_backup: true }
    }

    /// Opens the file and passes it to `operation`. Only wrong or truncated contents count as corruption.
    pub fn read_with<T>(
        &self,
        operation: impl FnOnce(&DataFile) -> io::Result<T>,
    ) -> io::Result<T> {
        let file =
            DataFile::open_read_only(&self.path).map_err(|error| match self.is_in_backup {
                true => io::Error::other(format!("an incremental backup needs its bases: {error}")),
                false => create_archive_error(error),
            })?;
        operation(&file).map_err(|error| {
            if is_corruption(&error) { error } else { create_archive_error(error) }
        })
    }

    /// Checks that the file exists. A truncated one is repaired like any damaged entry.
    pub fn check_existence(&self) -> io::Result<()> {
        let length = self.read_with(DataFile::get_length)?;
        if Some(length) != self.end_offset.checked_sub(self.start_offset) {
            tracing::error!(path = %self.path.display(), length, "a segment has the wrong length");
        }
        Ok(())
    }

    /// Durably restores the original `bytes` at `offset` of the history.
    pub fn rewrite_bytes(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let rewrite = |file: DataFile| {
            file.write_at(bytes, offset - self.start_offset)?;
            file.sync()
        };
        DataFile::open(&self.path).and_then(rewrite).map_err(create_archive_error)
    }
}

impl Catalog {
    /// Reads the file at `path`. Without it, nothing is archived.
    pub fn load(path: &Path) -> io::Result<Self> {
        match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self::default()),
            result => {
                let bytes = result.map_err(describe_error("read", path));
                let mut catalog: Self = serde_json::from_slice(
                    &bytes.map_err(create_archive_error)?,
                )
                .map_err(|error| {
                    create_archive_error(format_args!("cannot parse {}: {error}", path.display()))
                })?;
                for segment in catalog.0.iter_mut().filter(|segment| segment.is_in_backup) {
                    segment.path = get_parent(path).join(&segment.path);
                }
                catalog.check_offsets(path).map(|()| catalog)
            }
        }
    }

    /// The file at `path` has no checksum, but its offsets decide which local bytes are freed. So each
    /// segment's name must confirm them, or its length if an operator has renamed it.
    fn check_offsets(&self, path: &Path) -> io::Result<()> {
        let mut expected_start = 0;
        for segment in &self.0 {
            let &Segment { start_offset, end_offset, .. } = segment;
            let name = segment.path.file_name().unwrap_or_default().to_string_lossy();
            let is_valid = start_offset == expected_start
                && start_offset < end_offset
                && (name.starts_with(&format_name_prefix(start_offset, end_offset))
                    || segment.read_with(DataFile::get_length)? == end_offset - start_offset);
            if !is_valid {
                let (path, segment_path) = (path.display(), segment.path.display());
                return Err(create_archive_error(format_args!(
                    "{path} has wrong offsets for {segment_path}"
                )));
            }
            expected_start = end_offset;
        }
        Ok(())
    }

    /// Replaces the file at `path`, atomically and durably.
    pub fn store(&self, path: &Path) -> io::Result<()> {
        replace_file(path, &serde_json::to_vec_pretty(self)?)
    }

    /// Returns the number of bytes that are archived.
    pub fn get_end_offset(&self) -> u64 {
        self.0.last().map_or(0, |segment| segment.end_offset)
    }

    /// Returns the segment that holds the byte at `offset`.
    pub fn find_segment(&self, offset: u64) -> Option<&Segment> {
        let segment = self.0.get(self.0.partition_point(|segment| segment.end_offset <= offset));
        segment.filter(|segment| segment.start_offset <= offset)
    }
}

/// Returns a segment's file name without its checksum.
pub(super) fn format_name_prefix(start_offset: u64, end_offset: u64) -> String {
    format!("history-{start_offset:016}-{end_offset:016}-")
}

/// Returns an error that does not count as corruption. A fallback would discard the node's state,
/// whereas the operator can mount the volume or copy the file back.
pub(super) fn create_archive_error(cause: impl std::fmt::Display) -> io::Error {
    io::Error::other(format!("the history archive is unusable: {cause}"))
}
