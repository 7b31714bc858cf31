//! Tells `kupari backup` that a running node may lack writes that its member has acknowledged.
//!
//! The flag is a lock on the format file. So it needs no token and no write to the disk, and it ends
//! with the process.

use std::fs::File;
use std::io;
use std::path::Path;

use super::directory::{END_RECORD_FILE, FORMAT_FILE};
use super::file::{describe_error, is_locked, set_shared_lock};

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
    pub(super) fn is_raised_in(directory: &Path) -> io::Result<bool> {
        is_locked(&directory.join(FORMAT_FILE))
    }

    /// Never blocks. If a backup is testing the flag at this instant, the next call raises it.
    pub fn set_raised(&mut self, is_raised: bool) {
        if is_raised != self.is_raised {
            self.is_raised = set_shared_lock(&self.file, is_raised);
        }
    }
}

/// Returns whether a node has the log of `directory` open, or else has raised its flag. A test of the
/// directory's own lock could make a starting node exit.
pub fn is_node_running(directory: &Path) -> io::Result<bool> {
    Ok(is_locked(&directory.join(END_RECORD_FILE))? || LagFlag::is_raised_in(directory)?)
}

/// Returns whether `directory` has the file that [`is_node_running`] tests. Formats 2 and 3 lack it.
pub fn has_end_record(directory: &Path) -> bool {
    directory.join(END_RECORD_FILE).exists()
}
