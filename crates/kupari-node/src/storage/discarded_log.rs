//! Keeps a readable log that the node gives up, until its queue is requeued. It has lost its history, or
//! a restored log outranks it.

use std::io;
use std::path::Path;

use kupari_replication::StoredLog;

use super::Identity;
use super::directory::DISCARDED_LOG_DIRECTORY;
use super::file::{create_staging_directory, is_existing_path, remove_directory, rename_path};
use super::log::{LogFiles, LogScan};

/// Durably keeps `stored` in `data_directory`. A log that is kept already stays, because an interrupted
/// repair may have left only an older one.
pub(super) fn save_discarded_log(
    data_directory: &Path,
    identity: Identity,
    stored: &StoredLog,
) -> io::Result<()> {
    if has_discarded_log(data_directory)? {
        return Ok(());
    }
    let staging = create_staging_directory(data_directory)?;
    LogFiles::create(staging.path(), 0, 1, identity, stored)?;
    rename_path(staging.path(), &data_directory.join(DISCARDED_LOG_DIRECTORY))
}

/// Like [`save_discarded_log`], for the log of the node that runs in `data_directory`.
pub fn save_current_log(data_directory: &Path) -> io::Result<()> {
    let log = LogScan::read_concurrently(data_directory)?.into_newest_log();
    log.map_or(Ok(()), |(identity, stored)| save_discarded_log(data_directory, identity, &stored))
}

/// Returns whether `data_directory` keeps a log.
pub fn has_discarded_log(data_directory: &Path) -> io::Result<bool> {
    is_existing_path(&data_directory.join(DISCARDED_LOG_DIRECTORY))
}

/// Returns the kept log, unless it is corrupt or of another member than `identity`.
pub fn read_discarded_log(
    data_directory: &Path,
    identity: Identity,
) -> io::Result<Option<StoredLog>> {
    let log = LogScan::read(&data_directory.join(DISCARDED_LOG_DIRECTORY))?.into_newest_log();
    let log = log.filter(|(owner, _)| identity.check_owner(owner, data_directory).is_ok());
    Ok(log.map(|(_, stored)| stored))
}

/// Removes the kept log.
pub fn remove_discarded_log(data_directory: &Path) -> io::Result<()> {
    remove_directory(&data_directory.join(DISCARDED_LOG_DIRECTORY))
}
