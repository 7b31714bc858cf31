//! Moving a data directory. A move to another file system is a copy, and only the operator knows
//! that the original has not run since.

use std::path::Path;

use super::directory::LockedDirectory;
use super::log::EndRecordFile;
use super::verification::scan_log;
use super::{Identity, StorageError};

/// Declares that `data_directory`, whose node must be stopped, is a copy of that node's latest data.
/// The next start then does not treat it as restored.
pub fn confirm_move(data_directory: &Path, identity: Identity) -> Result<(), StorageError> {
    let path = data_directory.to_owned();
    // Locking would create a missing directory.
    let _lock = path.is_dir().then(|| LockedDirectory::lock(&path)).transpose()?;
    let scan = scan_log(&path)?;
    scan.check_owner(identity, &path)?;
    scan.check_newest_state(&path)?;
    match scan.end_record {
        Some(_) if !scan.has_current_generation() => Err(StorageError::IncompleteCopy { path }),
        Some(record) => Ok(EndRecordFile::create(&path, record.end).map(drop)?),
        // An earlier format version, whose copies are not recognized.
        None => Ok(()),
    }
}
