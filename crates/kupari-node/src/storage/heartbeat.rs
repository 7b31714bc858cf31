//! Shows `kupari backup` that a running node makes progress. A node that hangs cannot raise its
//! [`LagFlag`](super::LagFlag).
//!
//! A heartbeat takes or releases a lock on the history file, so it needs no write to the disk.

use std::fs::File;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{io, thread};

use tokio_util::sync::CancellationToken;

use super::backup::check_cancellation;
use super::directory::HISTORY_FILE;
use super::file::{describe_error, is_locked, set_shared_lock};
use super::{StorageError, is_node_running};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Toggled while the node's protocol thread runs and is in sync with its member's leader.
pub struct Heartbeat {
    file: File,
    is_locked: bool,
    next_toggle_at: Instant,
}

impl Heartbeat {
    /// The shortest time between two toggles, so that a backup sees each.
    pub const MIN_INTERVAL: Duration = Duration::from_millis(100);

    /// Opens the heartbeat of the data directory `directory`.
    pub fn open(directory: &Path) -> io::Result<Self> {
        let path = directory.join(HISTORY_FILE);
        Ok(Self {
            file: File::open(&path).map_err(describe_error("open", &path))?,
            is_locked: false,
            next_toggle_at: Instant::now(),
        })
    }

    /// Toggles the lock unless it has done so within [`Self::MIN_INTERVAL`], or `take_sync_proof` is false.
    pub fn toggle_if_due(&mut self, take_sync_proof: impl FnOnce() -> bool) {
        let now = Instant::now();
        if now >= self.next_toggle_at && take_sync_proof() {
            self.next_toggle_at = now + Self::MIN_INTERVAL;
            self.toggle_lock();
        }
    }

    /// Never blocks.
    pub fn toggle_lock(&mut self) {
        self.is_locked = set_shared_lock(&self.file, !self.is_locked);
    }
}

/// Fails if a node runs in `directory` and has no two heartbeats within `timeout`. Only the second one
/// rests on a message of a sibling that arrived after the call.
pub fn wait_for_heartbeats(
    directory: &Path,
    timeout: Duration,
    cancellation: &CancellationToken,
) -> Result<(), StorageError> {
    let (start, path) = (Instant::now(), directory.join(HISTORY_FILE));
    let was_locked = is_locked(&path)?;
    for expected in [!was_locked, was_locked] {
        while is_locked(&path)? != expected && is_node_running(directory)? {
            if start.elapsed() >= timeout {
                return Err(StorageError::NotInSync { path: directory.into() });
            }
            check_cancellation(cancellation)?;
            thread::sleep(POLL_INTERVAL);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::storage::directory::{END_RECORD_FILE, FORMAT_FILE};

    #[test]
    fn failed_open_is_not_taken_for_a_released_lock() {
        for name in [HISTORY_FILE, END_RECORD_FILE, FORMAT_FILE] {
            let directory = tempfile::tempdir().unwrap();
            let check_node =
                || wait_for_heartbeats(directory.path(), Duration::ZERO, &CancellationToken::new());
            check_node().unwrap();
            // Opening a link to itself fails with ELOOP.
            let path = directory.path().join(name);
            std::os::unix::fs::symlink(&path, &path).unwrap();
            let message = check_node().expect_err(name).to_string();
            assert!(message.contains(&format!("cannot open {}", path.display())), "{message}");
        }
    }
}
