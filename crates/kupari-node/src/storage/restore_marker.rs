//! Remembers that a restore or a repair produced the log, which may therefore lack committed writes.
//!
//! The marker names the log's last position. It stops applying once the log has another entry, so
//! nothing has to delete it.

use std::path::Path;
use std::{fs, io};

use kupari_replication::{Position, StoredLog};
use kupari_types::encoding::encode;

use super::directory::RESTORE_MARKER_FILE;
use super::file::{DataFile, describe_error, sync_directory};

/// Durably marks `stored` as a restored log of `directory`.
pub(super) fn write_restore_marker(directory: &Path, stored: &StoredLog) -> io::Result<()> {
    let file = DataFile::open(&directory.join(RESTORE_MARKER_FILE))?;
    file.write_at(&encode_last_position(stored), 0)?;
    file.sync()?;
    sync_directory(directory)
}

/// Returns whether the marker in `directory` names the end of `stored`.
pub(super) fn is_restored_log(directory: &Path, stored: &StoredLog) -> io::Result<bool> {
    let path = directory.join(RESTORE_MARKER_FILE);
    match fs::read(&path) {
        Ok(contents) => Ok(contents == encode_last_position(stored)),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        Err(error) => Err(describe_error("read", &path)(error)),
    }
}

fn encode_last_position(stored: &StoredLog) -> Vec<u8> {
    let start = stored.snapshot.as_ref().map(|snapshot| snapshot.position).unwrap_or_default();
    let term = stored.entries.last().map_or(start.term, |entry| entry.term);
    encode(&Position { term, index: start.index + stored.entries.len() as u64 })
}
