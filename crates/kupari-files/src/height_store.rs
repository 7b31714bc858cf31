//! A height of the ledger and its age, from which a later process can bound the present height.
//!
//! It is dated by the time since the machine booted, so it is of no use after a reboot and needs no sync.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use kupari_types::Digest;
use kupari_types::encoding::{decode, encode};
use rustix::time::{ClockId, clock_gettime};
use xxhash_rust::xxh3::xxh3_64;

use crate::PRIVATE_MODE;

const HEIGHT_FILE: &str = "ledger-height";
const BLOCK_AGE_FILE: &str = "block-age";
const BOOT_ID_FILE: &str = "/proc/sys/kernel/random/boot_id";

/// Reads the time since the machine booted, including suspensions.
pub fn read_uptime() -> Duration {
    let time = clock_gettime(ClockId::Boottime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Like [`read_uptime`], in milliseconds.
pub fn read_uptime_ms() -> u64 {
    read_uptime().as_millis() as u64
}

/// One file in a data directory. A node stores the answer to its latest height query, and the ledger
/// the first block of its latest restore and, in another file, the block with which it started.
pub struct HeightStore {
    path: PathBuf,
    /// A height that was stored with another digest is ignored.
    scope_digest: Digest,
    boot_id: Option<Vec<u8>>,
    /// A ledger that answers with less has lost blocks.
    min_height: AtomicU64,
}

impl HeightStore {
    /// Returns the store of `data_directory`, which ignores heights below `min_height`.
    pub fn new(data_directory: &Path, network_id: Digest, min_height: u64) -> Self {
        let (path, boot_id) = (data_directory.join(HEIGHT_FILE), fs::read(BOOT_ID_FILE).ok());
        Self { path, scope_digest: network_id, boot_id, min_height: min_height.into() }
    }

    /// Returns the store of `data_directory` for the age of the block with `block_digest`.
    pub fn from_block(data_directory: &Path, block_digest: Digest) -> Self {
        let path = data_directory.join(BLOCK_AGE_FILE);
        Self { path, ..Self::new(data_directory, block_digest, 0) }
    }

    /// Returns the height and the milliseconds since its query, if it was stored in this boot.
    pub fn read_height(&self) -> Option<(u64, u64)> {
        let (height, uptime_ms, checksum) = decode(&fs::read(&self.path).ok()?).ok()?;
        let age_ms = read_uptime_ms().checked_sub(uptime_ms)?;
        (self.compute_checksum(height, uptime_ms) == Some(checksum)).then_some((height, age_ms))
    }

    /// Stores a `height` that the ledger had not exceeded at `uptime_ms`.
    pub fn write_height(&self, height: u64, uptime_ms: u64) -> io::Result<()> {
        let is_current = self.min_height.fetch_max(height, Ordering::Relaxed) <= height;
        let Some(checksum) = self.compute_checksum(height, uptime_ms).filter(|_| is_current) else {
            return Ok(());
        };
        let mut options = OpenOptions::new();
        options.write(true).create(true).truncate(false).mode(PRIVATE_MODE);
        options.open(&self.path)?.write_all(&encode(&(height, uptime_ms, checksum)))
    }

    fn compute_checksum(&self, height: u64, uptime_ms: u64) -> Option<u64> {
        Some(xxh3_64(&encode(&(self.scope_digest, self.boot_id.as_ref()?, height, uptime_ms))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn height_keeps_aging_across_a_restart_and_is_dropped_by_a_reboot() {
        let directory = tempfile::tempdir().unwrap();
        let open_store = || HeightStore::new(directory.path(), Digest::default(), 5);
        open_store().write_height(7, read_uptime_ms() - 900).unwrap();
        open_store().write_height(4, read_uptime_ms()).unwrap();
        assert!(matches!(open_store().read_height(), Some((7, 900..))));
        assert_eq!(HeightStore { boot_id: Some(vec![1]), ..open_store() }.read_height(), None);
    }
}
