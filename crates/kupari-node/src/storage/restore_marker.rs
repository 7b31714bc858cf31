//! Remembers that a restore or a repair produced the log, which may therefore lack committed writes.
//!
//! The marker names the log's last position, and stops applying once the log has another entry. A node
//! that a sibling refills extends it to every position, and removes it once it is a voter.

use std::path::{Path, PathBuf};
use std::{fs, io};

use kupari_replication::{Position, StoredLog};
use kupari_types::encoding::encode;

use super::directory::RESTORE_MARKER_FILE;
use super::file::{DataFile, describe_error, sync_directory};

/// The marker of a running node.
pub struct RestoreMarker {
    directory: PathBuf,
    is_present: bool,
    is_extended: bool,
}

impl RestoreMarker {
    /// `is_restored` says whether the marker in `directory` applied when the node started.
    pub fn new(directory: PathBuf, is_restored: bool) -> Self {
        Self { directory, is_present: is_restored, is_extended: false }
    }

    /// Durably marks the log as restored, however it grows.
    pub fn extend_scope(&mut self) -> io::Result<()> {
        if !self.is_extended {
            write_marker_file(&self.directory, &encode_any_position())?;
            (self.is_present, self.is_extended) = (true, true);
        }
        Ok(())
    }

    /// Returns whether the marker applies.
    pub fn is_present(&self) -> bool {
        self.is_present
    }

    /// Durably marks the log as intact.
    pub fn remove_file(&mut self) -> io::Result<()> {
        let path = self.directory.join(RESTORE_MARKER_FILE);
        fs::remove_file(&path).map_err(describe_error("remove", &path))?;
        (self.is_present, self.is_extended) = (false, false);
        sync_directory(&self.directory)
    }
}

/// Durably marks `stored` as a restored log of `directory`.
pub(super) fn write_restore_marker(directory: &Path, stored: &StoredLog) -> io::Result<()> {
    write_marker_file(directory, &encode_last_position(stored))
}

fn write_marker_file(directory: &Path, contents: &[u8]) -> io::Result<()> {
    let file = DataFile::open(&directory.join(RESTORE_MARKER_FILE))?;
    file.write_at(contents, 0)?;
    file.sync()?;
    sync_directory(directory)
}

/// Returns whether the marker in `directory` names the end of `stored`.
pub(super) fn is_restored_log(directory: &Path, stored: &StoredLog) -> io::Result<bool> {
    let path = directory.join(RESTORE_MARKER_FILE);
    match fs::read(&path) {
        Ok(contents) => {
            Ok([encode_last_position(stored), encode_any_position()].contains(&contents))
        }
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        Err(error) => Err(describe_error("read", &path)(error)),
    }
}

fn encode_any_position() -> Vec<u8> {
    encode(&Position { index: u64::MAX, ..Position::default() })
}

fn encode_last_position(stored: &StoredLog) -> Vec<u8> {
    let start = stored.snapshot.as_ref().map(|snapshot| snapshot.position).unwrap_or_default();
    let term = stored.entries.last().map_or(start.term, |entry| entry.term);
    encode(&Position { term, index: start.index + stored.entries.len() as u64 })
}
