//! Limits the threads that read the archive at once, because a hung read keeps its thread.

use std::io;
use std::sync::{Condvar, Mutex, PoisonError};
use std::time::{Duration, Instant};

use super::archive::create_archive_error;

/// A read waits for a running one until no read has started for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct ArchiveLimit {
    max_read_count: usize,
    /// The number of running reads, and when the latest one started.
    reads: Mutex<(usize, Instant)>,
    read_finished: Condvar,
}

impl ArchiveLimit {
    pub fn new(max_read_count: usize) -> Self {
        Self { max_read_count, reads: (0, Instant::now()).into(), read_finished: Condvar::new() }
    }

    /// Runs `read`. Fails instead while the maximum number of reads is stalled.
    pub fn run_read(&self, read: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let lock_reads = || self.reads.lock().unwrap_or_else(PoisonError::into_inner);
        let mut reads = lock_reads();
        while reads.0 >= self.max_read_count {
            let Some(timeout) = STALL_TIMEOUT.checked_sub(reads.1.elapsed()) else {
                return Err(create_archive_error("its reads do not finish"));
            };
            let result = self.read_finished.wait_timeout(reads, timeout);
            reads = result.unwrap_or_else(PoisonError::into_inner).0;
        }
        *reads = (reads.0 + 1, Instant::now());
        drop(reads);
        let result = read();
        lock_reads().0 -= 1;
        self.read_finished.notify_one();
        result
    }
}
