//! Moving a data directory. A move to another file system is a copy, and only the operator knows
//! that the original has not run since.

use std::path::Path;
use std::{fs, io};

use kupari_protocol::MemberState;

use super::directory::LockedDirectory;
use super::file::{DataFile, describe_error, sync_directory};
use super::history::check_history_end;
use super::log::EndRecordFile;
use super::verification::scan_log;
use super::{Identity, StorageError, get_history_position};

/// Declares that `data_directory`, whose node must be stopped, is a copy of that node's latest data.
/// The copy is then durable, and the next start does not treat it as restored.
pub fn confirm_move(data_directory: &Path, identity: Identity) -> Result<(), StorageError> {
    let path = data_directory.to_owned();
    // Locking would create a missing directory.
    let _lock = path.is_dir().then(|| LockedDirectory::lock(&path)).transpose()?;
    let scan = scan_log(&path)?;
    scan.check_owner(identity, &path)?;
    scan.check_newest_state(&path)?;
    if let Some(stored) = scan.generations.iter().find_map(|generation| generation.stored.as_ref())
        && stored.snapshot.as_ref().is_some_and(|it| !MemberState::is_history_partial(it))
    {
        check_history_end(&path, get_history_position(stored)?)?;
    }
    // Neither `cp` nor `mv` syncs what it writes.
    sync_recursively(&path)?;
    match scan.end_record {
        Some(_) if !scan.has_current_generation() => Err(StorageError::IncompleteCopy { path }),
        Some(record) => Ok(EndRecordFile::create(&path, record.end).map(drop)?),
        // An earlier format version, whose copies are not recognized.
        None => Ok(()),
    }
}

/// Makes every file and directory under `directory` durable.
fn sync_recursively(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory).map_err(describe_error("list", directory))? {
        let entry = entry.map_err(describe_error("list", directory))?;
        let path = entry.path();
        // The root of an ext4 volume has a `lost+found` that only root can read.
        if entry.file_type()?.is_dir() && entry.file_name() != "lost+found" {
            sync_recursively(&path)?;
        } else if path.is_file() {
            DataFile::open_read_only(&path)?.sync()?;
        }
    }
    sync_directory(directory)
}
