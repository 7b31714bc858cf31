//! The node's configuration file.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::Result;
use kupari_protocol::Tuning;
use kupari_types::ledger::ReplicaId;
use serde::{Deserialize, Serialize};

use crate::http::ApiConfig;
use crate::storage::ArchiveConfig;

/// The contents of a node's TOML file. `docs/operations.md` is the reference.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network's genesis file.
    pub genesis_file: PathBuf,
    /// The [`AddressBook`](kupari_files::AddressBook). Reloaded on SIGHUP.
    pub address_book_file: PathBuf,
    /// The member's name in the genesis file.
    pub member: String,
    /// This node's index in the member's address list.
    pub replica: ReplicaId,
    /// The member's key file, which is the same on all of its nodes.
    pub key_file: PathBuf,
    /// Where this node keeps its log and history.
    pub data_directory: PathBuf,
    /// Where this node accepts connections from other nodes.
    pub peer_listen_address: SocketAddr,
    /// The base URL of the ledger.
    pub ledger_url: String,
    /// The member's nodes that the operator declares lost for good. They must never run again
    /// with their old disks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost_replicas: Vec<ReplicaId>,
    /// A JSON list of [`DenyRule`](kupari_files::DenyRule). Reloaded on SIGHUP.
    pub deny_file: Option<PathBuf>,
    /// Whether to dial loopback and private IP addresses that other members have published. By default, a node
    /// does so on a devnet, and if the founders in its address book have such addresses.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub allow_private_addresses: Option<bool>,
    /// The number of threads for the HTTP API. `None` means one per core, up to eight.
    pub worker_threads: Option<NonZeroUsize>,
    /// Where old history goes. With `None` it stays in `data_directory`.
    pub archive: Option<ArchiveConfig>,
    /// Replaces the default of [`Tuning::max_direct_bytes`].
    pub max_direct_bytes: Option<usize>,
    /// Replaces the default of [`Tuning::recent_bytes`].
    pub retained_batch_bytes: Option<usize>,
    /// Replaces the default of [`Tuning::receipt_backup_count`].
    pub receipt_backup_count: Option<usize>,
    /// The HTTP API.
    #[serde(default)]
    pub api: ApiConfig,
}

/// More threads than this wait for the protocol's.
const MAX_DEFAULT_WORKER_THREAD_COUNT: usize = 8;

impl Config {
    /// Returns `worker_threads` or its default.
    pub fn get_worker_thread_count(&self) -> usize {
        let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        self.worker_threads
            .map_or(core_count.min(MAX_DEFAULT_WORKER_THREAD_COUNT), NonZeroUsize::get)
    }

    /// Returns the protocol's default parameters with this configuration's replacements.
    pub fn get_tuning(&self) -> Tuning {
        let mut tuning = Tuning::default();
        tuning.max_direct_bytes = self.max_direct_bytes.unwrap_or(tuning.max_direct_bytes);
        tuning.recent_bytes = self.retained_batch_bytes.unwrap_or(tuning.recent_bytes);
        tuning.receipt_backup_count =
            self.receipt_backup_count.unwrap_or(tuning.receipt_backup_count);
        tuning
    }

    /// Reads the file at `path` and the environment's settings. Resolves relative paths against the
    /// file's directory.
    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = kupari_files::read_config(path)?;
        let directory = path.parent().unwrap_or(path);
        let required_paths = [
            &mut config.genesis_file,
            &mut config.address_book_file,
            &mut config.key_file,
            &mut config.data_directory,
        ];
        let archive_paths = (config.archive.iter_mut())
            .flat_map(|archive| archive.index_directory.iter_mut().chain([&mut archive.directory]));
        for path in required_paths.into_iter().chain(&mut config.deny_file).chain(archive_paths) {
            *path = directory.join(&path);
        }
        config.api.set_source_file(path);
        Ok(config)
    }
}
