//! The ledger's configuration file.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use kupari_types::Committee;
use kupari_types::crypto::SecretKeys;
use serde::{Deserialize, Serialize};

/// The contents of the ledger's TOML file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network's genesis file.
    pub genesis_file: PathBuf,
    /// The key file whose public key is the genesis file's `ledger_key`.
    pub key_file: PathBuf,
    /// Where the ledger keeps its state and recent blocks.
    pub data_directory: PathBuf,
    /// An existing directory for the record of settlements, which is the only data that grows. The
    /// default is `settlements` in `data_directory`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settlement_directory: Option<PathBuf>,
    /// Where the ledger serves HTTP, with and without TLS.
    pub listen_address: SocketAddr,
    /// Whether other machines may read without TLS, as a proxy that terminates TLS must.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_plaintext: bool,
    /// Has no effect. Earlier versions started a restore with it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ignore_views_until_ms: Option<u64>,
}

impl Config {
    /// Reads the file at `path` and the environment's settings. Resolves relative paths against the
    /// file's directory.
    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = kupari_files::read_config(path)?;
        let directory = path.parent().unwrap_or(path);
        let paths = [&mut config.genesis_file, &mut config.key_file, &mut config.data_directory];
        for path in paths.into_iter().chain(&mut config.settlement_directory) {
            *path = directory.join(&path);
        }
        Ok(config)
    }

    /// Fails if the ledger of `committee` would refuse `data_directory`. Writes nothing.
    pub fn check_data_directory(&self, committee: &Committee) -> Result<()> {
        crate::storage::check_directory(&self.data_directory, committee.network_id())
    }

    /// Reads the genesis file and the key file, and checks that the key is the ledger's.
    pub fn load_identity(&self) -> Result<(Committee, Arc<SecretKeys>)> {
        let committee = Committee::new(kupari_files::read_json(&self.genesis_file)?)
            .with_context(|| format!("invalid genesis file {}", self.genesis_file.display()))?;
        let keys = kupari_files::read_key_file(&self.key_file)?;
        ensure!(
            keys.get_public_key() == committee.genesis().ledger_key,
            "key file {} does not match ledger_key in the genesis file",
            self.key_file.display()
        );
        Ok((committee, Arc::new(keys)))
    }
}
