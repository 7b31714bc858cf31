//! The node's configuration file.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kupari_files::Address;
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
    /// The [`AddressBook`](kupari_files::AddressBook). Reloaded on SIGHUP. A light node has none.
    #[serde(default, skip_serializing_if = "is_empty_path")]
    pub address_book_file: PathBuf,
    /// The member's name in the genesis file.
    pub member: String,
    /// This node's index in the member's address list.
    #[serde(default)]
    pub replica: ReplicaId,
    /// The member's key file, which is the same on all of its nodes.
    pub key_file: PathBuf,
    /// Where this node keeps its log and history.
    pub data_directory: PathBuf,
    /// Where this node accepts connections from other nodes. A light node accepts none.
    #[serde(default = "get_unset_address", skip_serializing_if = "is_unset_address")]
    pub peer_listen_address: SocketAddr,
    /// Where this node accepts light nodes while it leads its member.
    pub gateway_listen_address: Option<SocketAddr>,
    /// The gateways of a light node, which these make it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gateways: Vec<Address>,
    /// The base URL of the ledger.
    pub ledger_url: String,
    /// The member's nodes that the operator declares lost for good. They must never run again
    /// with their old disks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost_replicas: Vec<ReplicaId>,
    /// A JSON list of [`DenyRule`](kupari_files::DenyRule). Reloaded on SIGHUP.
    pub deny_file: Option<PathBuf>,
    /// Whether to dial loopback and private IP addresses that other members have published. The default is
    /// true only on a devnet.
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

fn is_empty_path(path: &Path) -> bool {
    path.as_os_str().is_empty()
}

fn get_unset_address() -> SocketAddr {
    (std::net::Ipv4Addr::BROADCAST, 0).into()
}

fn is_unset_address(address: &SocketAddr) -> bool {
    *address == get_unset_address()
}

impl Config {
    /// Returns the configuration of a light node that has all of its files in one directory.
    pub fn for_light_node(name: String, ledger_url: String, gateways: Vec<Address>) -> Self {
        let table = serde_json::json!({
            "genesis_file": "genesis.json", "key_file": "node.key", "data_directory": "data",
            "member": name, "ledger_url": ledger_url,
        });
        Self { gateways, ..serde_json::from_value(table).expect("every other field has a default") }
    }

    /// Returns whether this is the node of a light account.
    pub fn is_light_node(&self) -> bool {
        !self.gateways.is_empty()
    }

    /// Checks that the settings suit the kind of node.
    fn check_kind(&self) -> Result<()> {
        let (has_book, has_peer_address) =
            (!is_empty_path(&self.address_book_file), !is_unset_address(&self.peer_listen_address));
        if self.is_light_node() {
            ensure!(
                !has_book
                    && !has_peer_address
                    && self.gateway_listen_address.is_none()
                    && self.replica == 0,
                "a node with gateways is a light node, so it cannot have address_book_file, \
                 peer_listen_address, gateway_listen_address or a replica above 0"
            );
        } else {
            ensure!(has_book, "missing field `address_book_file`, or `gateways` for a light node");
            ensure!(has_peer_address, "missing field `peer_listen_address`");
        }
        Ok(())
    }

    /// Returns `worker_threads` or its default.
    pub fn get_worker_thread_count(&self) -> usize {
        let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let max_count = if self.is_light_node() { 1 } else { MAX_DEFAULT_WORKER_THREAD_COUNT };
        self.worker_threads.map_or(core_count.min(max_count), NonZeroUsize::get)
    }

    /// Returns the protocol's default parameters with this configuration's replacements.
    pub fn get_tuning(&self) -> Tuning {
        let mut tuning = Tuning::default();
        tuning.max_direct_bytes = self.max_direct_bytes.unwrap_or(tuning.max_direct_bytes);
        tuning.recent_bytes = self.retained_batch_bytes.unwrap_or(tuning.recent_bytes);
        tuning.receipt_backup_count =
            self.receipt_backup_count.unwrap_or(tuning.receipt_backup_count);
        tuning.is_gateway = self.gateway_listen_address.is_some();
        if self.is_light_node() {
            tuning.max_batch_payments = kupari_types::ledger::MAX_LIGHT_ROW_COUNT;
        }
        tuning
    }

    /// Reads the file at `path` and the environment's settings. Resolves relative paths against the
    /// file's directory.
    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = kupari_files::read_config(path)?;
        config.check_kind().with_context(|| format!("invalid configuration {}", path.display()))?;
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
