//! Backup, verification and restore. A backup is a data directory without the index, which is derived, and
//! with the archived history in its history file.
//!
//! Restoring is safe at any age, because replication treats every restarted node as possibly old.

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::{fmt, fs, io};

use kupari_protocol::history::HistoryPosition;
use kupari_replication::StoredLog;
use serde::Serialize;

use super::directory::{
    self, CATALOG_FILE, FORMAT_FILE, HISTORY_FILE, INDEX_DIRECTORY, LOG_FILES, LockedDirectory,
    RESTORE_MARKER_FILE,
};
use super::file::{
    PRIVATE_DIRECTORY_MODE, create_directory, describe_error, get_parent, rename_path,
};
use super::history::HistoryFile;
use super::log::{LogFiles, LogScan};
use super::restore_marker::write_restore_marker;
use super::{Identity, StorageError, get_history_position};

/// What a backup holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct BackupSummary {
    /// The index of the last log entry.
    pub last_log_index: u64,
    /// The length of the history that the log's snapshot refers to.
    pub history_bytes: u64,
}

/// The result of [`restore_backup`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RestoreSummary {
    /// What was restored.
    #[serde(flatten)]
    pub backup: BackupSummary,
    /// Where the previous contents of the data directory are now, if there were any.
    pub replaced_directory: Option<PathBuf>,
}

/// What [`restore_backup`] does if the data directory is not empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExistingData {
    /// Change nothing and return an error.
    Refuse,
    /// Move the existing files into a subdirectory.
    MoveAside,
}

/// Copies `data_directory`, whose node may be running, to the new directory `output_directory`.
/// The copy includes every write that was durable before the call, and appears atomically.
pub fn create_backup(
    data_directory: &Path,
    identity: Identity,
    output_directory: &Path,
) -> Result<BackupSummary, StorageError> {
    if output_directory.symlink_metadata().is_ok() {
        return Err(StorageError::AlreadyExists { path: output_directory.to_owned() });
    }
    let staging = create_staging_directory(get_parent(output_directory))?;
    let summary = copy_verified(data_directory, identity, staging.path())?;
    rename_path(staging.path(), output_directory)?;
    Ok(summary)
}

/// Installs `backup_directory` in `data_directory`, whose node must be stopped. Existing data is
/// touched only after the whole backup has been verified and copied.
pub fn restore_backup(
    backup_directory: &Path,
    identity: Identity,
    data_directory: &Path,
    existing_data: ExistingData,
) -> Result<RestoreSummary, StorageError> {
    let _lock = LockedDirectory::lock(data_directory)?;
    // The log files come last, so an interrupted restore never has a log without its history.
    let names = [
        FORMAT_FILE,
        RESTORE_MARKER_FILE,
        INDEX_DIRECTORY,
        HISTORY_FILE,
        CATALOG_FILE,
        LOG_FILES[0],
        LOG_FILES[1],
    ];
    let has_data = names.iter().any(|name| data_directory.join(name).exists());
    if has_data && existing_data == ExistingData::Refuse {
        return Err(StorageError::NotEmpty { path: data_directory.to_owned() });
    }
    let staging = create_staging_directory(data_directory)?;
    let backup = copy_verified(backup_directory, identity, staging.path())?;

    let move_files = |source: &Path, destination: &Path| {
        let mut present_names = names.iter().filter(|name| source.join(name).exists());
        present_names.try_for_each(|name| rename_path(&source.join(name), &destination.join(name)))
    };
    let mut paths = (1u64..).map(|number| data_directory.join(format!("replaced-{number}")));
    let replaced_directory = paths.find(|path| !path.exists()).filter(|_| has_data);
    if let Some(replaced_directory) = &replaced_directory {
        create_directory(replaced_directory)?;
        move_files(data_directory, replaced_directory)?;
    }
    move_files(staging.path(), data_directory)?;
    Ok(RestoreSummary { backup, replaced_directory })
}

fn create_staging_directory(parent: &Path) -> Result<tempfile::TempDir, StorageError> {
    let staging = tempfile::Builder::new()
        .prefix(".kupari-partial-")
        .permissions(fs::Permissions::from_mode(PRIVATE_DIRECTORY_MODE))
        .tempdir_in(parent);
    Ok(staging.map_err(describe_error("create a directory in", parent))?)
}

/// Reads all of the data directory or backup `directory`, with its archive, and checks every
/// checksum. Returns the node that wrote it. Takes no lock and writes nothing.
pub fn verify_directory(directory: &Path) -> Result<(Identity, BackupSummary), StorageError> {
    let (owner, stored) = read_intact_log(directory)?;
    // The other file would pass as an older state.
    if let Some(path) = LOG_FILES.map(|name| directory.join(name)).iter().find(|it| !it.exists()) {
        return Err(StorageError::Damaged { cause: format!("{} is missing", path.display()) });
    }
    Ok((owner, read_history(directory, &stored, |_, _| Ok(()))?))
}

/// Writes the state of `source` to the empty directory `destination`, checking every checksum.
fn copy_verified(
    source: &Path,
    identity: Identity,
    destination: &Path,
) -> Result<BackupSummary, StorageError> {
    let (owner, stored) = read_intact_log(source)?;
    identity.check_owner(&owner, source)?;
    let output = HistoryFile::open(&destination.join(HISTORY_FILE), HistoryPosition::default())?;
    let summary = read_history(source, &stored, |encoded, next| output.append(encoded, next))?;
    output.sync()?;

    directory::write_format_version(destination)?;
    write_restore_marker(destination, &stored)?;
    for file_index in 0..LOG_FILES.len() {
        LogFiles::create(destination, file_index, file_index as u64 + 1, identity, &stored)?;
    }
    Ok(summary)
}

fn read_intact_log(source: &Path) -> Result<(Identity, StoredLog), StorageError> {
    fs::metadata(source).map_err(describe_error("open", source))?;
    directory::check_format_version(source)?;
    let scan = LogScan::read_concurrently(source)?;
    if let Some(error) = scan.find_corruption() {
        return Err(StorageError::Damaged { cause: error.to_string() });
    }
    scan.into_newest_log().ok_or_else(|| StorageError::NoLog { path: source.to_owned() })
}

/// Passes each verified entry that the snapshot of `stored` includes, and its end, to `visit_entry`.
fn read_history(
    source: &Path,
    stored: &StoredLog,
    mut visit_entry: impl FnMut(&[u8], HistoryPosition) -> io::Result<()>,
) -> io::Result<BackupSummary> {
    // The history before the snapshot's position was durable before the snapshot. Should a running
    // node replace it meanwhile, the chained checksums do not lead to `end`.
    let end = get_history_position(stored)?;
    let input = HistoryFile::open_read_only(&source.join(HISTORY_FILE), end)?;
    let mut position = HistoryPosition::default();
    while position != end {
        let (encoded, next) = match input.read(position, end) {
            // A running node has archived the frame since its catalog was read.
            Err(_) if input.reload_catalog()? => continue,
            result => result?,
        };
        visit_entry(&encoded, next)?;
        position = next;
    }
    let last_log_index = stored.get_snapshot_index() + stored.entries.len() as u64;
    Ok(BackupSummary { last_log_index, history_bytes: end.offset })
}

impl fmt::Display for BackupSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { last_log_index, history_bytes } = self;
        write!(
            formatter,
            "the log up to index {last_log_index} and {history_bytes} bytes of history"
        )
    }
}
