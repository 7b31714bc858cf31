//! The data directory: its lock, its format version and the names of its files.

use std::fs::{self, File, TryLockError};
use std::io;
use std::ops::RangeInclusive;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

pub(super) use kupari_files::FORMAT_FILE;
use kupari_files::{declare_format_version, read_format_version};
use kupari_types::ledger::{FormatVersion, INITIAL_FORMAT_VERSION, NEWEST_FORMAT_VERSION};

use super::StorageError;
use super::file::{create_directory, describe_error, get_parent};

/// This program reads every file of versions 2 to 7. So a migration only declares the initial version,
/// before it writes anything else, and a crash at any point leaves a directory that opens.
pub(super) const READABLE_VERSIONS: RangeInclusive<u32> = 2..=NEWEST_FORMAT_VERSION as u32;

pub(super) const LOG_FILES: [&str; 2] = ["log-0", "log-1"];
pub(super) const END_RECORD_FILE: &str = "durable-end";
pub(super) const HISTORY_FILE: &str = "history";
pub(super) const CATALOG_FILE: &str = "archive.json";
pub(super) const RESTORE_MARKER_FILE: &str = "restored";
pub(super) const REPAIR_MARKER_FILE: &str = "history-damaged";
pub(super) const DISCARDED_LOG_DIRECTORY: &str = "discarded-log";
pub(super) const INDEX_DIRECTORY: &str = "index";
pub(super) const INDEX_LOCATION_FILE: &str = "index-location";
/// The name of the search index, which is beside the history's index.
pub const SEARCH_INDEX_FILE: &str = "search-index";
/// Beside [`SEARCH_INDEX_FILE`]: which of its segments have which keys.
pub const SEARCH_RUNS_DIRECTORY: &str = "search-index-runs";

/// What every version of the ledger creates in its data directory.
const LEDGER_ENTRIES: [&str; 2] = ["blocks", "lock"];

/// A data directory that no other process or `Storage` can open until this value is dropped.
pub(crate) struct LockedDirectory {
    path: PathBuf,
    /// The lock is on the directory itself, so there is no lock file to delete by mistake.
    lock: File,
    /// Where the indexes are, unless that is `path`.
    index_parent: Option<Box<LockedDirectory>>,
}

impl LockedDirectory {
    /// Locks `path`, which is created if it is missing.
    pub fn lock(path: &Path) -> Result<Self, StorageError> {
        create_directory(path)?;
        let lock = File::open(path).map_err(describe_error("open", path))?;
        match lock.try_lock() {
            Ok(()) => Ok(Self { path: path.to_owned(), lock, index_parent: None }),
            Err(TryLockError::WouldBlock) => Err(StorageError::Locked { path: path.to_owned() }),
            Err(TryLockError::Error(error)) => Err(describe_error("lock", path)(error).into()),
        }
    }

    /// Returns another owner of the lock. If the path names another directory by now, as after a
    /// mount, this value locks that one first.
    pub fn share_lock(&mut self) -> Result<Self, StorageError> {
        let locked = self.lock.metadata();
        let [locked_id, named_id] = [locked, fs::metadata(&self.path)]
            .map(|result| result.ok().map(|metadata| (metadata.dev(), metadata.ino())));
        if locked_id.is_none() || locked_id != named_id {
            *self = Self::lock(&self.path)?;
        }
        let lock = self.lock.try_clone().map_err(describe_error("lock", &self.path))?;
        Ok(Self { path: self.path.clone(), lock, index_parent: None })
    }

    /// Keeps the indexes in `path`, which is created and locked. Its parent must exist, so that a
    /// volume that is not mounted is an error.
    pub fn with_index_parent(self, path: &Path) -> Result<Self, StorageError> {
        let parent = get_parent(path);
        fs::metadata(parent).map_err(describe_error("keep the indexes in", parent))?;
        Ok(Self { index_parent: Some(Box::new(Self::lock(path)?)), ..self })
    }

    /// Returns the directory that has [`INDEX_DIRECTORY`] and [`SEARCH_INDEX_FILE`].
    pub fn get_index_parent(&self) -> &Path {
        self.index_parent.as_deref().unwrap_or(self).get_path()
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }
}

/// Refuses the ledger's data directory, whose [`FORMAT_FILE`] has the same name as a node's.
pub(super) fn check_node_directory(directory: &Path) -> Result<(), StorageError> {
    let has_entry = |name: &&str| directory.join(name).exists();
    match LEDGER_ENTRIES.iter().all(has_entry) {
        true => Err(StorageError::LedgerDirectory { path: directory.to_owned() }),
        false => Ok(()),
    }
}

/// Refuses the ledger's directory, and one that declares an unknown format version. A missing or
/// unreadable declaration is harmless, unless the program is also older than the data.
pub(super) fn check_format_version(directory: &Path) -> Result<(), StorageError> {
    check_node_directory(directory)?;
    match read_format_version(directory) {
        None => Ok(()),
        Some(found) if READABLE_VERSIONS.contains(&found) => Ok(()),
        Some(found) => Err(StorageError::UnknownFormat { path: directory.to_owned(), found }),
    }
}

/// Returns the version that a copy of `directory` must declare. Call it after reading the log.
pub(super) fn get_copied_version(directory: &Path) -> FormatVersion {
    let declared = read_format_version(directory).and_then(|version| version.try_into().ok());
    declared.unwrap_or(NEWEST_FORMAT_VERSION).max(INITIAL_FORMAT_VERSION)
}

/// Durably declares at least `version`, so that programs without it refuse the directory.
pub(crate) fn write_format_version(directory: &Path, version: FormatVersion) -> io::Result<()> {
    let path = directory.join(FORMAT_FILE);
    declare_format_version(directory, version.into()).map_err(describe_error("write", &path))
}
