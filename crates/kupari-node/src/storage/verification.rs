//! Reads a data directory or a backup, and checks it. Takes no lock and writes nothing, so the node
//! may be running.

use std::path::Path;
use std::time::Duration;
use std::{fmt, fs, io, thread};

use kupari_files::read_format_version;
use kupari_protocol::MemberState;
use kupari_protocol::history::HistoryPosition;
use kupari_replication::StoredLog;
use kupari_types::Membership;
use serde::Serialize;

use super::directory::{self, FORMAT_FILE, HISTORY_FILE};
use super::file::describe_error;
use super::history::HistoryFile;
use super::log::LogScan;
use super::{Identity, StorageError, get_history_position};

const MAX_SCAN_COUNT: usize = 5;
const SCAN_INTERVAL: Duration = Duration::from_millis(if cfg!(test) { 5 } else { 200 });

/// What a backup holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct BackupSummary {
    /// The index of the last log entry.
    pub last_log_index: u64,
    /// The length of the history that the log's snapshot refers to.
    pub history_bytes: u64,
}

/// Reads all of the data directory or backup `directory`, with its archive, and checks every
/// checksum. Returns the node that wrote it.
pub fn verify_directory(directory: &Path) -> Result<(Identity, BackupSummary), StorageError> {
    let (owner, stored) = read_newest_log(directory, scan_intact_log(directory)?)?;
    if read_format_version(directory).is_none() {
        let cause = format!("{} is missing or corrupt", directory.join(FORMAT_FILE).display());
        return Err(StorageError::Damaged { cause });
    }
    Ok((owner, read_history(directory, &stored, HistoryPosition::default(), |_, _| Ok(()))?))
}

/// Decodes the records in the log of `directory` and, given the `membership`, its snapshot. Their checksums
/// show only that the disk has what the node wrote.
pub fn verify_records(
    directory: &Path,
    membership: Option<&Membership>,
) -> Result<(), StorageError> {
    let (owner, stored) = read_newest_log(directory, scan_intact_log(directory)?)?;
    MemberState::check_encoding(membership, owner.member, &stored).map_err(|error| {
        io::Error::new(error.kind(), format!("{}: {error}", directory.display())).into()
    })
}

/// Returns the error with which the node `identity` would refuse to open `directory`. A node creates
/// a missing directory and repairs a damaged one, so neither is an error.
pub fn check_directory_owner(directory: &Path, identity: Identity) -> Result<(), StorageError> {
    directory::check_format_version(directory)?;
    LogScan::read(directory)?.check_owner(identity, directory)
}

pub(super) fn scan_log(directory: &Path) -> Result<LogScan, StorageError> {
    fs::metadata(directory).map_err(describe_error("open", directory))?;
    directory::check_format_version(directory)?;
    let scan = LogScan::read_concurrently(directory)?;
    if scan.is_copy() && !scan.has_current_generation() {
        let name = directory.display();
        tracing::warn!("{name} lacks writes that its original had by the end of the copy");
    }
    Ok(scan)
}

/// Fails if either log file has any damage. A write in progress looks like damage, so only damage
/// that several scans find counts.
pub(super) fn scan_intact_log(directory: &Path) -> Result<LogScan, StorageError> {
    let mut scan = scan_log(directory)?;
    let mut causes = scan.list_damage(directory);
    for _ in 1..MAX_SCAN_COUNT {
        if causes.is_empty() {
            break;
        }
        thread::sleep(SCAN_INTERVAL);
        scan = scan_log(directory)?;
        let new_causes = scan.list_damage(directory);
        causes.retain(|cause| new_causes.contains(cause));
    }
    causes.into_iter().next().map_or(Ok(scan), |cause| Err(StorageError::Damaged { cause }))
}

/// Returns the newest log of `scan` and the node that wrote it, unless that log is empty.
pub(super) fn read_newest_log(
    directory: &Path,
    scan: LogScan,
) -> Result<(Identity, StoredLog), StorageError> {
    let path = directory.to_owned();
    match scan.into_newest_log() {
        None => Err(StorageError::NoLog { path }),
        Some((_, stored)) if stored == StoredLog::default() => Err(StorageError::NoData { path }),
        Some(log) => Ok(log),
    }
}

/// Passes each verified entry from `start` that the snapshot of `stored` includes, and its end, to `visit_entry`.
pub(super) fn read_history(
    source: &Path,
    stored: &StoredLog,
    start: HistoryPosition,
    mut visit_entry: impl FnMut(&[u8], HistoryPosition) -> io::Result<()>,
) -> io::Result<BackupSummary> {
    if stored.snapshot.as_ref().is_some_and(MemberState::is_history_partial) {
        let directory = source.display();
        return Err(io::Error::other(format!(
            "the node of {directory} has not copied the whole history yet"
        )));
    }
    // The history before the snapshot's position was durable before the snapshot. Should a running
    // node replace it meanwhile, the chained checksums do not lead to `end`.
    let end = get_history_position(stored)?;
    let input = HistoryFile::open_read_only(&source.join(HISTORY_FILE), end)?;
    let mut position = start;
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
