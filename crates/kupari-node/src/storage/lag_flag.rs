//! Tells `kupari backup` that a running node may lack writes that its member has acknowledged.
//!
//! The flag is a lock on the format file. So it needs no token and no write to the disk, and it ends
//! with the process.

use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;

use super::directory::FORMAT_FILE;
use super::file::describe_error;

/// Raised while the node is not known to be in sync with its member's leader.
pub struct LagFlag {
    file: File,
    is_raised: bool,
}

impl LagFlag {
    /// Raises the flag of the data directory `directory`.
    pub fn raise(directory: &Path) -> io::Result<Self> {
        let path = directory.join(FORMAT_FILE);
        let file = File::open(&path).map_err(describe_error("open", &path))?;
        let mut flag = Self { file, is_raised: false };
        flag.set_raised(true);
        Ok(flag)
    }

    /// Returns whether a running node has raised the flag of `directory`.
    pub(super) fn is_raised_in(directory: &Path) -> bool {
        let file = File::open(directory.join(FORMAT_FILE));
        file.is_ok_and(|file| matches!(file.try_lock(), Err(TryLockError::WouldBlock)))
    }

    /// Never blocks. If a backup is testing the flag at this instant, the next call raises it.
    pub fn set_raised(&mut self, is_raised: bool) {
        if is_raised != self.is_raised {
            self.is_raised = match is_raised {
                true => self.file.try_lock_shared().is_ok(),
                false => self.file.unlock().is_err(),
            };
        }
    }
}
