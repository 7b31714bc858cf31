//! The disk space of a devnet, by kind of file.

use std::fmt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use serde::Serialize;

use crate::Devnet;

/// Allocated bytes, summed over the nodes and the ledger.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct DiskUsage {
    /// The payment histories.
    pub history_bytes: u64,
    /// The indexes of the histories, including the search indexes.
    pub index_bytes: u64,
    /// The replicated logs, with their snapshots.
    pub log_bytes: u64,
    /// The rest of the data directories, including the ledger's.
    pub other_bytes: u64,
    /// The processes' output, which is outside the data directories.
    pub server_log_bytes: u64,
}

impl DiskUsage {
    pub(crate) fn measure(devnet: &Devnet) -> Self {
        let mut usage = Self::default();
        for process in devnet.list_all_processes() {
            usage.server_log_bytes += measure_path(&process.get_log_file());
            let entries = std::fs::read_dir(process.get_data_directory());
            for entry in entries.into_iter().flatten().flatten() {
                let byte_count = match &*entry.file_name().to_string_lossy() {
                    "history" => &mut usage.history_bytes,
                    name if name.contains("index") => &mut usage.index_bytes,
                    name if name.starts_with("log-") => &mut usage.log_bytes,
                    _ => &mut usage.other_bytes,
                };
                *byte_count += measure_path(&entry.path());
            }
        }
        usage
    }

    /// Returns the size of the data directories.
    pub(crate) fn get_data_bytes(&self) -> u64 {
        self.history_bytes + self.index_bytes + self.log_bytes + self.other_bytes
    }
}

/// Returns the bytes allocated at or under `path`. A file that vanishes meanwhile counts as 0.
fn measure_path(path: &Path) -> u64 {
    match path.symlink_metadata() {
        Ok(metadata) if metadata.is_dir() => {
            let entries = std::fs::read_dir(path).into_iter().flatten().flatten();
            entries.map(|entry| measure_path(&entry.path())).sum()
        }
        metadata => metadata.map_or(0, |metadata| metadata.blocks() * 512),
    }
}

impl fmt::Display for DiskUsage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [total, histories, indexes, logs, output] = [
            self.get_data_bytes() + self.server_log_bytes,
            self.history_bytes,
            self.index_bytes,
            self.log_bytes,
            self.server_log_bytes,
        ]
        .map(|byte_count| byte_count as f64 / 1e9);
        write!(
            formatter,
            "{total:.2} GB (histories {histories:.2}, indexes {indexes:.2}, logs {logs:.2}, \
             server.log {output:.3})"
        )
    }
}
