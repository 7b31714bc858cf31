//! The data directory: its lock, its format version and the names of its files.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

pub(super) use kupari_files::FORMAT_FILE;
use kupari_files::{declare_format_version, read_format_version};

use super::StorageError;
use super::file::{create_directory, describe_error, get_parent, remove_directory};

/// The version of every file format that this program writes.
pub(super) const FORMAT_VERSION: u32 = 4;
/// It reads every file of versions 2 and 3. So a migration only declares the new version, before it
/// writes anything else, and a crash at any point leaves a directory that opens.
pub(super) const READABLE_VERSIONS: [u32; 3] = [2, 3, FORMAT_VERSION];

pub(super) const LOG_FILES: [&str; 2] = ["log-0", "log-1"];
pub(super) const END_RECORD_FILE: &str = "durable-end";
pub(super) const HISTORY_FILE: &str = "history";
pub(super) const CATALOG_FILE: &str = "archive.json";
pub(super) const RESTORE_MARKER_FILE: &str = "restored";
pub(super) const INDEX_DIRECTORY: &str = "index";
/// The name of the search index, which is beside the history's index.
pub const SEARCH_INDEX_FILE: &str = "search-index";

/// A data directory that no other process or `Storage` can open until this value is dropped.
pub(super) struct LockedDirectory {
    path: PathBuf,
    /// The lock is on the directory itself, so there is no lock file to delete by mistake.
    _lock: File,
    /// Where the indexes are, unless that is `path`.
    index_parent: Option<Box<LockedDirectory>>,
}

impl LockedDirectory {
    /// Locks `path`, which is created if it is missing.
    pub fn lock(path: &Path) -> Result<Self, StorageError> {
        create_directory(path)?;
        let lock = File::open(path).map_err(describe_error("open", path))?;
        match lock.try_lock() {
            Ok(()) => Ok(Self { path: path.to_owned(), _lock: lock, index_parent: None }),
            Err(TryLockError::WouldBlock) => Err(StorageError::Locked { path: path.to_owned() }),
            Err(TryLockError::Error(error)) => Err(describe_error("lock", path)(error).into()),
        }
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

    /// Removes the indexes of an earlier run from the data directory, if they are elsewhere now.
    pub fn remove_unused_indexes(&self) -> io::Result<()> {
        if self.index_parent.is_none() {
            return Ok(());
        }
        remove_directory(&self.path.join(INDEX_DIRECTORY))?;
        let path = self.path.join(SEARCH_INDEX_FILE);
        if path.exists() {
            fs::remove_file(&path).map_err(describe_error("remove", &path))
        } else {
            Ok(())
        }
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }
}

/// Refuses a directory that declares an unknown format version. A missing or unreadable declaration
/// is harmless: the log's checksums cover the version too.
pub(super) fn check_format_version(directory: &Path) -> Result<(), StorageError> {
    match read_format_version(directory) {
        None => Ok(()),
        Some(found) if READABLE_VERSIONS.contains(&found) => Ok(()),
        Some(found) => Err(StorageError::UnknownFormat { path: directory.to_owned(), found }),
    }
}

/// Durably declares [`FORMAT_VERSION`], which earlier programs refuse.
pub(super) fn write_format_version(directory: &Path) -> io::Result<()> {
    let path = directory.join(FORMAT_FILE);
    declare_format_version(directory, FORMAT_VERSION).map_err(describe_error("write", &path))
}
