//! Backup and restore. A backup is a data directory without the index, which is derived, and with
//! the archived history in its history file. An incremental one refers to earlier backups for the start of it.
//!
//! Restoring is safe at any age, because replication treats every restarted node as possibly old.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use kupari_protocol::history::HistoryPosition;
use kupari_replication::StoredLog;
use kupari_types::Membership;
use serde::Serialize;
use tokio_util::sync::CancellationToken;

use super::directory::{
    self, CATALOG_FILE, END_RECORD_FILE, FORMAT_FILE, HISTORY_FILE, INDEX_DIRECTORY, LOG_FILES,
    LockedDirectory, RESTORE_MARKER_FILE,
};
use super::file::{
    create_directory, create_staging_directory, get_parent, is_corruption, is_existing_path,
    rename_path,
};
use super::history::{HistoryFile, IncrementWriter};
use super::log::{EndRecordFile, LogFiles, LogScan};
use super::recovery::join_logs;
use super::restore_marker::{is_restored_log, write_restore_marker};
use super::verification::{read_history, read_newest_log, scan_intact_log, scan_log};
use super::{BackupSummary, Identity, LagFlag, StorageError, get_history_position};
use crate::ledger_link::copy_stored_cut;

/// How long a backup waits for a running node to get in sync, as after an election or a restart.
pub const SYNC_TIMEOUT: Duration = Duration::from_secs(if cfg!(test) { 0 } else { 10 });
const SYNC_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The options of [`create_backup`].
#[derive(Clone, Debug, Default)]
pub struct BackupOptions {
    /// Copies the newest readable state even if the node is not in sync or its log is damaged.
    pub allow_incomplete: bool,
    /// An earlier backup of the same member, whose history is referred to instead of being copied.
    pub base: Option<PathBuf>,
    /// Makes the backup fail, and leave nothing behind.
    pub cancellation: CancellationToken,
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

/// What [`read_complete_log`] does if the directory is a plain copy of a data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyPolicy {
    /// Return an error.
    Refuse,
    /// Treat it as the directory of a node that stopped when the copy began, and log a warning.
    Accept,
}

/// Copies `data_directory`, whose node may be running, to the new directory `output_directory`.
/// The copy includes every write that was durable before the call, and appears atomically.
/// It fails if the node may lack writes that its member has acknowledged.
pub fn create_backup(
    data_directory: &Path,
    identity: Identity,
    membership: &Membership,
    output_directory: &Path,
    options: &BackupOptions,
) -> Result<BackupSummary, StorageError> {
    if output_directory.symlink_metadata().is_ok() {
        return Err(StorageError::AlreadyExists { path: output_directory.to_owned() });
    }
    let BackupOptions { allow_incomplete, base, cancellation } = options;
    let stored = if *allow_incomplete {
        read_own_log(data_directory, scan_log(data_directory)?, identity)?
    } else {
        read_complete_log(data_directory, identity, CopyPolicy::Refuse, cancellation)?
    };
    let staging = create_staging_directory(get_parent(output_directory))?;
    let summary = match base {
        Some(base) => {
            let base = (base.as_path(), read_base_end(base, identity)?);
            let summary = copy_increment(data_directory, &stored, base, staging.path(), options)?;
            write_log(data_directory, &stored, identity, staging.path(), cancellation)
                .map(|()| summary)?
        }
        None => copy_verified(data_directory, &stored, identity, staging.path(), cancellation)?,
    };
    // A node stores the cut before it logs the view that needs it, so the cut is read after the log.
    match copy_stored_cut(data_directory, staging.path(), membership) {
        Err(error) if *allow_incomplete && is_corruption(&error) => {
            tracing::warn!(%error, "the backup omits the stored cut");
        }
        result => result?,
    }
    rename_path(staging.path(), output_directory)?;
    Ok(summary)
}

/// Installs `backup_directory` in `data_directory`, whose node must be stopped. Existing data is
/// touched only after the whole backup has been verified and copied.
pub fn restore_backup(
    backup_directory: &Path,
    identity: Identity,
    membership: &Membership,
    data_directory: &Path,
    existing_data: ExistingData,
    cancellation: &CancellationToken,
) -> Result<RestoreSummary, StorageError> {
    directory::check_node_directory(data_directory)?;
    let _lock = LockedDirectory::lock(data_directory)?;
    // The log files are moved out first and moved in last, so an interrupted restore never has a
    // log without its history or its restore marker.
    let names = [
        FORMAT_FILE,
        RESTORE_MARKER_FILE,
        INDEX_DIRECTORY,
        HISTORY_FILE,
        CATALOG_FILE,
        END_RECORD_FILE,
        LOG_FILES[0],
        LOG_FILES[1],
    ];
    let list_names = |directory: &Path| -> io::Result<Vec<&str>> {
        let find_name = |name| Ok(is_existing_path(&directory.join(name))?.then_some(name));
        names.into_iter().map(find_name).filter_map(io::Result::transpose).collect()
    };
    let old_names = list_names(data_directory)?;
    let has_data = !old_names.is_empty();
    if has_data && existing_data == ExistingData::Refuse {
        return Err(StorageError::NotEmpty { path: data_directory.to_owned() });
    }
    let scan = scan_log(backup_directory)?;
    scan.check_newest_state(backup_directory)?;
    let mut logs = scan.generations.iter().filter_map(|generation| generation.stored.as_ref());
    let joined = logs.next().zip(logs.next()).and_then(|(newest, older)| join_logs(older, newest));
    let stored = read_own_log(backup_directory, scan, identity)?;
    let stage_log = |stored: &StoredLog| -> io::Result<_> {
        let staging = create_staging_directory(data_directory)?;
        let backup =
            copy_verified(backup_directory, stored, identity, staging.path(), cancellation)?;
        Ok((staging, backup))
    };
    let (staging, backup) = match (stage_log(&stored), joined) {
        // A copy of a running node may have read the history before the newest snapshot.
        (Err(error), Some(joined)) if is_corruption(&error) => {
            tracing::warn!(%error, "recreating the end of the history from the previous log");
            stage_log(&joined)?
        }
        (result, _) => result?,
    };

    copy_stored_cut(backup_directory, data_directory, membership)?;
    let new_names = list_names(staging.path())?;
    let get_path = |number: u64| data_directory.join(format!("replaced-{number}"));
    let mut number = 1;
    while is_existing_path(&get_path(number))? {
        number += 1;
    }
    let replaced_directory = has_data.then(|| get_path(number));
    let mut renames = Vec::new();
    if let Some(replaced_directory) = &replaced_directory {
        create_directory(replaced_directory)?;
        let get_paths = |name| (data_directory.join(name), replaced_directory.join(name));
        renames.extend(old_names.iter().rev().map(get_paths));
    }
    let get_paths = |name| (staging.path().join(name), data_directory.join(name));
    renames.extend(new_names.iter().map(get_paths));
    rename_all_or_none(&renames).inspect_err(|_| {
        // This fails, as it must, if a file could not be moved back.
        let _ = replaced_directory.as_ref().map(fs::remove_dir);
    })?;
    Ok(RestoreSummary { backup, replaced_directory })
}

/// Renames each source to its destination, in order. After an error, reverts them in reverse order.
fn rename_all_or_none(renames: &[(PathBuf, PathBuf)]) -> io::Result<()> {
    for (index, (source, destination)) in renames.iter().enumerate() {
        let Err(error) = rename_path(source, destination) else { continue };
        let revert_renames = || {
            // The error may be that of a sync after the rename.
            let count = index + usize::from(!is_existing_path(source)?);
            let mut completed = renames[..count].iter().rev();
            completed.try_for_each(|(source, destination)| rename_path(destination, source))
        };
        return Err(match revert_renames() {
            Ok(()) => error,
            Err(revert_error) => io::Error::other(format!(
                "{error}; the previous files are not all back in place, so repeat the restore \
                 before starting the node: {revert_error}"
            )),
        });
    }
    Ok(())
}

fn read_own_log(
    directory: &Path,
    scan: LogScan,
    identity: Identity,
) -> Result<StoredLog, StorageError> {
    scan.check_owner(identity, directory)?;
    Ok(read_newest_log(directory, scan)?.1)
}

/// Returns the log of `directory`, unless something shows that it may lack acknowledged writes.
pub fn read_complete_log(
    directory: &Path,
    identity: Identity,
    copy_policy: CopyPolicy,
    cancellation: &CancellationToken,
) -> Result<StoredLog, StorageError> {
    let (start, not_in_sync) = (Instant::now(), StorageError::NotInSync { path: directory.into() });
    while LagFlag::is_raised_in(directory)? {
        if start.elapsed() >= SYNC_TIMEOUT {
            return Err(not_in_sync);
        }
        check_cancellation(cancellation)?;
        thread::sleep(SYNC_POLL_INTERVAL);
    }
    let scan = scan_intact_log(directory)?;
    let (is_copy, has_current_generation) = (scan.is_copy(), scan.has_current_generation());
    let stored = read_own_log(directory, scan, identity)?;
    let is_refused_copy = is_copy && (copy_policy == CopyPolicy::Refuse || !has_current_generation);
    if is_refused_copy || is_restored_log(directory, &stored)? {
        return Err(not_in_sync);
    }
    if is_copy {
        let name = directory.display();
        tracing::warn!("{name} is a copy, so it lacks what its member has saved since the copy");
    }
    Ok(stored)
}

/// Writes `stored` and its history in `source` to the empty directory `destination`, checking every
/// checksum.
fn copy_verified(
    source: &Path,
    stored: &StoredLog,
    identity: Identity,
    destination: &Path,
    cancellation: &CancellationToken,
) -> io::Result<BackupSummary> {
    let output = HistoryFile::open(&destination.join(HISTORY_FILE), HistoryPosition::default())?;
    let summary = read_history(source, stored, HistoryPosition::default(), |encoded, next| {
        check_cancellation(cancellation)?;
        output.append(encoded, next)
    })?;
    output.sync()?;
    write_log(source, stored, identity, destination, cancellation).map(|()| summary)
}

/// Returns the end of the history in the backup `base`, which must belong to the member of `identity`.
fn read_base_end(base: &Path, identity: Identity) -> Result<HistoryPosition, StorageError> {
    let stored = read_own_log(base, scan_log(base)?, identity)?;
    if !is_restored_log(base, &stored)? {
        return Err(io::Error::other(format!("{} is not a backup", base.display())).into());
    }
    Ok(get_history_position(&stored)?)
}

/// Writes the history of `stored` in `source` that `base` lacks to `destination`. Like a full backup, it
/// checks every checksum of `source`, unless an incomplete backup is allowed: `base` may have what `source` has lost.
fn copy_increment(
    source: &Path,
    stored: &StoredLog,
    base: (&Path, HistoryPosition),
    destination: &Path,
    BackupOptions { allow_incomplete, cancellation, .. }: &BackupOptions,
) -> io::Result<BackupSummary> {
    let end = get_history_position(stored)?;
    let input = HistoryFile::open_read_only(&source.join(HISTORY_FILE), end)?;
    let mut output = IncrementWriter::new(destination, base, (&input, end), cancellation)?;
    let copy_start = output.get_start();
    let read_start = if *allow_incomplete { copy_start } else { HistoryPosition::default() };
    let summary = read_history(source, stored, read_start, |encoded, next| {
        check_cancellation(cancellation)?;
        if next.offset > copy_start.offset { output.append_entry(encoded, next) } else { Ok(()) }
    })?;
    output.finish().map(|()| summary)
}

/// Completes the backup in `destination` with the log `stored` of `source`, which is marked as restored.
fn write_log(
    source: &Path,
    stored: &StoredLog,
    identity: Identity,
    destination: &Path,
    cancellation: &CancellationToken,
) -> io::Result<()> {
    directory::write_format_version(destination, directory::get_copied_version(source))?;
    write_restore_marker(destination, stored)?;
    for file_index in 0..LOG_FILES.len() {
        let number = file_index as u64 + 1;
        let files = LogFiles::create(destination, file_index, number, identity, stored)?;
        EndRecordFile::create(destination, files.get_end())?;
    }
    check_cancellation(cancellation)
}

pub(super) fn check_cancellation(cancellation: &CancellationToken) -> io::Result<()> {
    match cancellation.is_cancelled() {
        true => Err(io::Error::other("the copy was interrupted; nothing has changed")),
        false => Ok(()),
    }
}
